//! Property tests of the decoders of store files and peer packets.

use gullwing_protocol::hash::encode_value;
use gullwing_relay::replication::wire::{
    Header, MAX_LISTED_FRAGMENTS, MAX_LISTED_TOMBSTONES, Message, Request, Response, TermRequest, decode_packet,
    encode_packets,
};
use gullwing_relay::store::{
    Inventory, InventoryEntry, KeyRange, Replica as _, Store as _, list_stored_receipts, list_stored_tokens,
};
use gullwing_runtime::disk::Disk as _;
use gullwing_transport::cell::MAX_CHUNK_LENGTH;
use proptest::collection::vec;
use proptest::prelude::{any, prop_assert, prop_assert_eq, proptest};
use proptest::sample::Index;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use crate::cluster::*;
use crate::fixture::*;
use crate::recovery::load_sample_disk;

fn list_sample_messages(envelope: &Envelope) -> Vec<Message> {
    let key = envelope.get_key();
    let helpers = (0..3).map(|index| (get_ranked_relay(index.into()), index)).collect();
    let requests = [
        Request::GetSummary,
        Request::SplitRange(Inventory::Tombstones, KeyRange::ALL),
        Request::SplitRange(Inventory::Fragments, KeyRange { first: 9, last: 9 }),
        Request::ListFragments(KeyRange { first: u64::MAX, last: 0 }),
        Request::ListTombstones(KeyRange::ALL),
        Request::FindTombstones(Vec::new()),
        Request::FindTombstones(vec![key.prefix; 20]),
        Request::ProbeEnvelope(key),
        Request::GetManifest(key),
        Request::GetTerm(TermRequest {
            key,
            missing_index: 4,
            helpers,
            nonce: [0; 16],
            overrides_claims: false,
            is_dry_run: false,
        }),
        Request::StartRound { is_exhaustive: true },
    ];
    let responses = [
        Response::Digests(Box::default()),
        Response::Fragments(vec![InventoryEntry { key, index: 0, age_s: 0 }; MAX_LISTED_FRAGMENTS]),
        Response::Tombstones(vec![envelope.tombstone.clone(); MAX_LISTED_TOMBSTONES]),
        Response::Manifest(envelope.fragments[0].manifest.clone().into()),
        Response::Term(envelope.fragments[0].data.clone()),
    ];
    let requests = requests.into_iter().map(|request| Message::Request { id: 1, group: GROUP, request });
    requests.chain(responses.map(|response| Message::Response { id: 2, response })).collect()
}

static SAMPLE_MESSAGES: std::sync::LazyLock<Vec<Message>> =
    std::sync::LazyLock::new(|| list_sample_messages(&seal_envelopes(1, 1)[0]));

#[test]
fn packs_the_longest_messages_into_cells() {
    let packets = pack_messages(Header::default(), &SAMPLE_MESSAGES);
    assert!(packets.iter().all(|packet| packet.len() <= MAX_CHUNK_LENGTH));
    assert!(packets.iter().flat_map(|packet| decode_packet(packet).unwrap().1).eq(SAMPLE_MESSAGES.iter().cloned()));
}

#[tokio::test(start_paused = true)]
async fn survives_mutated_requests_from_a_member() {
    let (cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    let mut rng = StdRng::seed_from_u64(0);
    for message in SAMPLE_MESSAGES.iter().cycle().take(5000) {
        let mut packet = encode_packets(Header::default(), &[encode_value(message)])[0].to_vec();
        let offset = rng.random_range(0..packet.len());
        packet[offset] = rng.random();
        cluster.inject_packet(9, 0, packet.into()).await;
    }
    sleep_seconds(120).await;
    cluster.assert_holders(&envelopes, &[0, 1, 2, 3, 4]);
}

proptest! {
    #[test]
    fn decodes_only_canonical_packets(sample: Index, edits in vec(any::<(Index, u8)>(), 0..4), length: Index, is_truncated: bool) {
        let mut packet = pack_messages(Header::default(), &[sample.get(&SAMPLE_MESSAGES).clone()])[0].to_vec();
        for (offset, byte) in edits {
            *offset.get_mut(&mut packet) = byte;
        }
        packet.truncate(if is_truncated { length.index(packet.len()) } else { usize::MAX });
        if let Ok((header, messages)) = decode_packet(&packet) && !messages.is_empty() {
            prop_assert_eq!(pack_messages(header, &messages), [packet]);
        }
    }

    #[test]
    fn opens_arbitrarily_damaged_files_without_inventing_records(edits in vec((any::<(Index, Index, bool)>(), vec(any::<u8>(), 0..2000)), 1..4)) {
        let disk = load_sample_disk();
        let (tokens, receipts) = (list_stored_tokens(&disk)?, list_stored_receipts(&disk)?);
        for ((name, offset, is_truncated), bytes) in edits {
            let file = disk.open_file(name.get::<String>(&disk.list_files()?))?;
            let offset = offset.index(file.get_length()? as usize + 1) as u64;
            if is_truncated { file.set_length(offset)? } else { file.write_all_at(&bytes, offset)? }
        }
        tokio::runtime::Builder::new_current_thread().enable_time().build()?.block_on(async {
            let store = open_store(&disk).await;
            store.flush_receipts(&get_issuer_key_id()).await.unwrap();
            store.run_maintenance(GENESIS.directory.timestamp).await.unwrap();
        });
        prop_assert!(list_stored_tokens(&disk)?.iter().all(|token| tokens.contains(token)));
        prop_assert!(list_stored_receipts(&disk)?.iter().all(|receipt| receipts.contains(receipt)));
    }
}
