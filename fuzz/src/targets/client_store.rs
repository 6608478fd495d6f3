//! A client's decrypted records. The input overwrites part of a record of the sample store, or adds a record.

use std::time::Duration;

use borsh::BorshDeserialize as _;
use gullwing_client::PollMode;
use gullwing_protocol::hash::encode_value;

use crate::client::{Record, SAMPLE_RECORDS, TABLES, open_client};
use crate::run_future;

pub(super) fn check_input(mut bytes: &[u8]) -> bool {
    let Ok((operation, index, offset)) = <(u8, u8, u16)>::deserialize(&mut bytes) else { return false };
    let (index, offset, mut records) = (usize::from(index), usize::from(offset), SAMPLE_RECORDS.clone());
    if operation % 2 == 1 {
        let (key, value) = bytes.split_at(offset % (bytes.len() + 1));
        records.push((TABLES[index % TABLES.len()], key.to_vec(), value.to_vec().into()));
    } else {
        let (.., value) = &mut records[index % SAMPLE_RECORDS.len()];
        let start = offset % (value.len() + 1);
        let end = value.len().min(start + bytes.len());
        *value = [&value[..start], bytes, &value[end..]].concat().into();
    }
    run_future(async {
        let Ok(client) = open_client(&records) else { return false };
        let _ = (client.list_contacts(), client.list_mailboxes(), client.list_history(None), client.list_outbox());
        let _ = (client.get_link(None), client.count_tokens(), client.count_discarded_envelopes());
        let _ = client.poll(PollMode::Full, Duration::from_secs(1)).await;
        true
    })
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    let encode_input =
        |(index, (.., value)): (u8, &Record)| [&encode_value(&(0_u8, index, 0_u16)), &value[..]].concat();
    (0..=u8::MAX).zip(SAMPLE_RECORDS.iter()).map(encode_input).collect()
}
