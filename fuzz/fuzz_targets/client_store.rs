//! A client's decrypted records. The input overwrites part of a record of the sample store, or adds a record.
#![no_main]

use std::time::Duration;

use gullwing_client::PollMode;
use gullwing_fuzz::client::{SAMPLE_RECORDS, TABLES, open_client};
use gullwing_fuzz::run_future;

libfuzzer_sys::fuzz_target!(|input: (bool, u8, u16, &[u8])| {
    let (is_insertion, index, offset, bytes) = input;
    let (index, offset, mut records) = (usize::from(index), usize::from(offset), SAMPLE_RECORDS.clone());
    if is_insertion {
        let (key, value) = bytes.split_at(offset % (bytes.len() + 1));
        records.push((TABLES[index % TABLES.len()], key.to_vec(), value.to_vec().into()));
    } else {
        let (.., value) = &mut records[index % SAMPLE_RECORDS.len()];
        let start = offset % (value.len() + 1);
        let end = value.len().min(start + bytes.len());
        value.splice(start..end, bytes.iter().copied());
    }
    run_future(async {
        let Ok(client) = open_client(&records) else { return };
        let _ = (client.list_contacts(), client.list_mailboxes(), client.list_history(None), client.list_outbox());
        let _ = (client.get_link(None), client.count_tokens(), client.count_discarded_envelopes());
        let _ = client.poll(PollMode::Full, Duration::from_secs(1)).await;
    });
});
