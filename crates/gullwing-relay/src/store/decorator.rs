//! Wrapping of a [`Store`] with only some of its methods replaced.

use std::ops::Range;

use async_trait::async_trait;
use gullwing_protocol::directory::PlacementGroup;
use gullwing_protocol::fragment::{Fragment, PublicManifest};
use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::receipt::ReceiptRecord;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::{IssuerKeyId, TokenId};
use gullwing_protocol::tombstone::Tombstone;

use super::{Page, PutOutcome, Replica, Store, StoreError, StoreStatistics, TombstoneSource};

macro_rules! define_decorator {
    (
        $(fn $name:ident($($argument:ident: $argument_type:ty),*) -> $output:ty;)*
        --
        $(async fn $async_name:ident($($key_id:ident)?) -> $async_output:ty;)*
    ) => {
        /// A [`Store`] that forwards each method that it does not override to [`StoreDecorator::inner`].
        #[async_trait]
        pub trait StoreDecorator: Send + Sync + 'static {
            /// Returns the wrapped store.
            fn inner(&self) -> &dyn Store;
            $(
                #[doc = concat!("See [`Store::", stringify!($name), "`].")]
                fn $name(&self, $($argument: $argument_type),*) -> $output {
                    self.inner().$name($($argument),*)
                }
            )*
            $(
                #[doc = concat!("See [`Store::", stringify!($async_name), "`].")]
                async fn $async_name(&self, $($key_id: &IssuerKeyId)?) -> $async_output {
                    self.inner().$async_name($($key_id)?).await
                }
            )*
        }

        #[async_trait]
        impl<D: StoreDecorator> Store for D {
            $(
                fn $name(&self, $($argument: $argument_type),*) -> $output {
                    StoreDecorator::$name(self, $($argument),*)
                }
            )*
            $(
                async fn $async_name(&self, $($key_id: &IssuerKeyId)?) -> $async_output {
                    StoreDecorator::$async_name(self, $($key_id)?).await
                }
            )*
        }
    };
}

define_decorator! {
    fn put_fragment(fragment: &Fragment) -> Result<PutOutcome, StoreError>;
    fn read_page(epoch: Epoch, address: &MailboxAddress, start: &TokenId, limit: usize) -> Result<Page, StoreError>;
    fn read_fragments(token_id: &TokenId) -> Result<Vec<Fragment>, StoreError>;
    fn add_tombstone(epoch: Epoch, group: PlacementGroup, tombstone: &Tombstone, source: TombstoneSource)
        -> Result<Option<PublicManifest>, StoreError>;
    fn add_receipt(record: &ReceiptRecord) -> Result<bool, StoreError>;
    fn has_receipt(token_id: &TokenId) -> bool;
    fn get_statistics() -> StoreStatistics;
    fn list_receipt_keys() -> Vec<(IssuerKeyId, u64)>;
    fn list_receipt_counts() -> Vec<(IssuerKeyId, u64)>;
    fn read_receipts(key_id: &IssuerKeyId, positions: Range<u64>) -> Result<Vec<(u64, ReceiptRecord)>, StoreError>;
    fn replica() -> &dyn Replica;
    --
    async fn commit() -> Result<(), StoreError>;
    async fn flush_receipts(key_id) -> Result<u64, StoreError>;
    async fn remove_receipts(key_id) -> Result<(), StoreError>;
}
