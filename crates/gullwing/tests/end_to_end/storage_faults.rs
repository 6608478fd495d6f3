//! Repair, erasure and recovery in relay processes, and what their files reveal.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::{IpAddr, TcpStream};
use std::os::unix::fs::FileExt as _;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use gullwing::localnet::LOG_FILE_NAME;
use gullwing::monitoring_client::fetch_text;
use gullwing::provision::Role;
use gullwing_protocol::bytes_type::hex;
use gullwing_protocol::fragment::Fragment;
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::token::TokenId;
use gullwing_relay::membership::load_directory;
use gullwing_relay::store::{SlotStore, Store as _, StoreLimits, list_stored_tokens};
use gullwing_runtime::clock::{Clock as _, SystemClock};
use gullwing_runtime::disk::SystemDisk;
use gullwing_runtime::files::STATE_DIRECTORY_NAME;

use crate::harness::{BackgroundProcess, TestNetwork, build_command, parse_records, wait_until};

/// File contents by path.
type Files = BTreeMap<PathBuf, Vec<u8>>;

/// Starts a network with the longest epoch that has the shortest repair timers.
fn start_network(relay_count: u16) -> TestNetwork {
    let network = TestNetwork::start(&["--epoch-seconds", "1440", "--relays", &relay_count.to_string()]);
    // A rollover during a test would move the mailbox to other relays.
    network.wait_for_epoch(network.genesis.parameters.calendar.get_epoch(SystemClock.now() + Duration::from_secs(60)));
    network
}

fn read_files(directory: &Path) -> Files {
    let mut files = Files::new();
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            files.extend(read_files(&path));
        } else if let Ok(content) = fs::read(&path) {
            files.insert(path, content);
        }
    }
    files
}

fn replace_files(directory: &Path, files: &Files) {
    fs::remove_dir_all(directory).unwrap();
    gullwing_runtime::files::create_private_directory(directory).unwrap();
    files.iter().for_each(|(path, content)| fs::write(directory.join(path.file_name().unwrap()), content).unwrap());
}

fn get_state_directory(network: &TestNetwork, id: NodeId) -> PathBuf {
    network.get_node(id).node.data_directory.join(STATE_DIRECTORY_NAME)
}

fn list_fragments(network: &TestNetwork, id: NodeId) -> Vec<(TokenId, u8)> {
    list_stored_tokens(&SystemDisk::open(&get_state_directory(network, id)).unwrap()).unwrap()
}

/// Returns the number of distinct fragments in the files of the relays other than `ignored_ids`.
fn count_distinct_fragments(network: &TestNetwork, ignored_ids: &[NodeId]) -> usize {
    let ids = network.list_ids(Role::Relay).into_iter().filter(|id| !ignored_ids.contains(id));
    ids.flat_map(|id| list_fragments(network, id)).collect::<BTreeSet<_>>().len()
}

fn read_fragments(network: &TestNetwork, id: NodeId) -> Vec<Fragment> {
    let copy = tempfile::tempdir().unwrap();
    replace_files(copy.path(), &read_files(&get_state_directory(network, id)));
    let disk = Arc::new(SystemDisk::open(copy.path()).unwrap());
    let opening = SlotStore::open(disk.clone(), &network.genesis.parameters, StoreLimits { capacity_bytes: 0 });
    let store = tokio::runtime::Runtime::new().unwrap().block_on(opening).unwrap();
    list_stored_tokens(disk.as_ref())
        .unwrap()
        .iter()
        .flat_map(|(token_id, _)| store.read_fragments(token_id).unwrap())
        .collect()
}

#[test]
fn delivers_after_every_original_holder_has_left_and_erases_their_copies_when_they_return() {
    let mut network = start_network(36);
    let (alice, bob) = network.create_contacts();
    let holders = alice.send_text("bob", "hello");
    for departed_count in 1..=holders.len() {
        let fragments = network.list_ids(Role::Relay).into_iter().flat_map(|id| list_fragments(&network, id));
        println!("indexes before departure {departed_count}: {:?}", Vec::from_iter(fragments.map(|(_, index)| index)));
        network.kill_nodes(&holders[departed_count - 1..departed_count]);
        wait_until("the fragment is repaired", || count_distinct_fragments(&network, &holders[..departed_count]) == 5);
    }
    assert!(network.sum_relay_metric("repaired_fragments_total") > 0);
    // While the last holders are still listed, they are fewer than k unread members, and a poll can be complete.
    let lists_no_holder = |id: &NodeId| {
        let disk = SystemDisk::open(&get_state_directory(&network, *id)).unwrap();
        let directory = load_directory(&network.genesis, &disk).unwrap();
        holders.iter().all(|holder| !directory.find_relay(holder).unwrap().is_active())
    };
    wait_until("the running relays list every holder as inactive", || {
        network.list_ids(Role::Relay).iter().filter(|id| !holders.contains(id)).all(lists_no_holder)
    });
    assert_eq!(bob.receive_texts_in_outage(), ["hello"]);
    wait_until("the running relays have erased the message", || count_distinct_fragments(&network, &holders) == 0);

    assert_eq!(count_distinct_fragments(&network, &[]), 5);
    network.restart_nodes(&holders);
    wait_until("the stale copies are erased", || count_distinct_fragments(&network, &[]) == 0);
    assert!(bob.receive_texts().is_empty());
}

#[test]
fn recovers_from_an_old_backup_damaged_files_and_an_empty_disk() {
    let mut network = start_network(24);
    let (alice, bob) = network.create_contacts();
    let holders = alice.send_text("bob", "old");
    let backup = read_files(&get_state_directory(&network, holders[0]));
    assert_eq!(bob.receive_texts(), ["old"]);
    wait_until("the message is erased", || count_distinct_fragments(&network, &[]) == 0);
    let (token_id, _) = list_fragments(&network, alice.send_text("bob", "new")[0])[0];

    let damage_files = |files: &mut Files| {
        files.values_mut().flat_map(|content| content.iter_mut().step_by(97)).for_each(|byte| *byte ^= 0x55)
    };
    let faults: [&dyn Fn(&mut Files); 3] = [&|files| files.clone_from(&backup), &damage_files, &Files::clear];
    for (&id, apply_fault) in holders.iter().zip(faults) {
        network.kill_nodes(&[id]);
        let mut files = read_files(&get_state_directory(&network, id));
        apply_fault(&mut files);
        replace_files(&get_state_directory(&network, id), &files);
        network.restart_nodes(&[id]);
        wait_until("exactly the new message is stored", || {
            list_fragments(&network, id).iter().all(|entry| entry.0 == token_id)
                && count_distinct_fragments(&network, &[]) == 5
        });
    }
    // Each of the three losses counts like a departure until a scan has confirmed its repair, which follows the repair.
    let output = bob.get_output(&["receive"]);
    let records = parse_records(&output, if output.status.success() { 0 } else { 3 });
    let [record] = records.try_into().unwrap();
    assert_eq!((&record["status"], &record["text"]), (&"delivered".into(), &"new".into()));
    let mut output = Some(output);
    wait_until("a poll is complete", || {
        let output = output.take().unwrap_or_else(|| {
            let output = bob.get_output(&["receive"]);
            assert!(parse_records(&output, if output.status.success() { 0 } else { 3 }).is_empty());
            output
        });
        let has_warning = String::from_utf8_lossy(&output.stderr).contains("more messages may be waiting");
        assert_eq!(has_warning, !output.status.success(), "{output:?}");
        output.status.success()
    });
    assert_eq!(bob.list_received_texts(), ["old", "new"]);
}

#[test]
fn a_relay_whose_files_cannot_grow_refuses_puts_and_still_serves_and_erases() {
    let mut network = start_network(24);
    let (alice, bob) = network.create_contacts();
    let id = alice.send_text("bob", "first")[0];
    network.kill_nodes(&[id]);
    // 200 blocks of 512 bytes hold the first extension of the slot file, but not the second.
    let wrapper = ["sh", "-c", "trap '' XFSZ; ulimit -f 200; exec \"$@\"", "sh"].map(PathBuf::from);
    network.nodes.iter_mut().find(|local| local.node.id == id).unwrap().argv.splice(..0, wrapper);
    network.restart_nodes(&[id]);
    let (mut message_count, long_text) = (1, "x".repeat(20_000));
    wait_until("the relay refuses a put", || {
        alice.send_text("bob", &long_text);
        message_count += 1;
        fetch_text(&network.get_node(id).metrics_url).unwrap().contains("StorageFull")
    });
    assert!(list_fragments(&network, id).len() > 1);
    assert_eq!(bob.receive_texts().len(), message_count);
    assert!(network.get_relay_metric(id, "served_fragments_total") > 0);
    wait_until("the fragments are erased", || count_distinct_fragments(&network, &[]) == 0);
}

/// Returns every relay's files, log, metrics and status, by path or URL. The operators' keys are overwritten: in a
/// directory, one that ends in `7f` forms the bytes of 127.0.0.1 together with the fields after it.
fn seize_relays(network: &TestNetwork) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut contents = BTreeMap::new();
    for relay in network.list_ids(Role::Relay).into_iter().map(|id| network.get_node(id)) {
        let files = read_files(&relay.node.data_directory);
        assert!(!files[&relay.node.data_directory.join(LOG_FILE_NAME)].is_empty());
        contents.extend(files);
        for url in ["/metrics", "/status"].map(|path| relay.metrics_url.replace("/metrics", path)) {
            contents.insert(PathBuf::from(&url), fetch_text(&url).unwrap().into());
        }
    }
    for key in network.genesis.directory.relays.iter().map(|relay| relay.operator.0) {
        for content in contents.values_mut() {
            while let Some(offset) = find_offset(content, &key) {
                content[offset..][..key.len()].fill(u8::MAX);
            }
        }
    }
    contents
}

fn find_offset(content: &[u8], pattern: &[u8]) -> Option<usize> {
    content.windows(pattern.len()).position(|window| window == pattern)
}

/// Returns a file and an offset at which `secret` occurs as bytes, in hexadecimal, or as Rust formats a byte array.
fn find_secret<'a>(contents: &'a BTreeMap<PathBuf, Vec<u8>>, secret: &[u8]) -> Option<(&'a Path, usize)> {
    let encodings =
        [secret.to_vec(), hex::encode(secret).into(), format!("{secret:?}").trim_matches(['[', ']']).into()];
    encodings.iter().find_map(|encoding| {
        contents.iter().find_map(|(path, content)| Some((path.as_path(), find_offset(content, encoding)?)))
    })
}

#[test]
fn relays_keep_no_client_address_no_plaintext_and_nothing_of_a_delivered_message() {
    const TEXT: &str = "the source's name";
    let network = start_network(24);
    let (alice, bob) = network.create_contacts();
    let fragments: Vec<_> =
        alice.send_text("bob", TEXT).into_iter().flat_map(|id| read_fragments(&network, id)).collect();
    let private = &fragments[0].manifest.private;
    let mut stored_secrets = vec![&private.address.0[..16], &private.address.0[16..]];
    stored_secrets.extend(private.fragment_hashes.iter().map(|hash| &hash.0[..16]));
    stored_secrets.extend(fragments.iter().flat_map(|fragment| fragment.data.chunks_exact(16).step_by(7)));
    let connection = TcpStream::connect(&network.genesis.directory.relays[0].node.address).unwrap();
    let IpAddr::V4(client_address) = connection.local_addr().unwrap().ip() else { panic!("expected an IPv4 address") };
    let relay_address = connection.peer_addr().unwrap().ip();

    let before_delivery = seize_relays(&network);
    for secret in stored_secrets.iter().copied().chain([relay_address.to_string().as_bytes()]) {
        assert!(find_secret(&before_delivery, secret).is_some(), "no relay has {secret:?} before the delivery");
    }
    assert_eq!(bob.receive_texts(), [TEXT]);
    wait_until("the fragments are erased", || count_distinct_fragments(&network, &[]) == 0);
    let after_delivery = seize_relays(&network);
    for secret in stored_secrets {
        assert_eq!(find_secret(&after_delivery, secret), None, "a relay has {secret:?} of the delivered message");
    }
    for secret in [TEXT.as_bytes(), client_address.to_string().as_bytes(), &client_address.octets()] {
        assert_eq!(find_secret(&before_delivery, secret), None, "a relay has {secret:?} before the delivery");
        assert_eq!(find_secret(&after_delivery, secret), None, "a relay has {secret:?} after the delivery");
    }
}

/// Returns the resident pages that the process `pid` can write.
fn read_memory(pid: u32) -> Vec<u8> {
    let page_length = rustix::param::page_size();
    let [memory, page_map] = ["mem", "pagemap"].map(|name| fs::File::open(format!("/proc/{pid}/{name}")).unwrap());
    let (mut content, mut page) = (Vec::new(), vec![0; page_length]);
    for line in fs::read_to_string(format!("/proc/{pid}/maps")).unwrap().lines().filter(|line| line.contains(" rw")) {
        let mut bounds = line.split(['-', ' ']).map(|digits| usize::from_str_radix(digits, 16).unwrap() / page_length);
        let indexes = bounds.next().unwrap()..bounds.next().unwrap();
        let mut entries = vec![0; 8 * indexes.len()];
        page_map.read_exact_at(&mut entries, 8 * indexes.start as u64).unwrap();
        // The top two bits of an entry mark a page that is present or swapped. It may be unmapped since.
        for (index, _) in indexes.zip(entries.chunks(8)).filter(|(_, entry)| entry[7] >= 0x40) {
            if memory.read_exact_at(&mut page, (index * page_length) as u64).is_ok() {
                content.extend(&page);
            }
        }
    }
    content
}

#[test]
#[ignore = "needs root to read a relay's memory; .ci/run runs this test"]
fn a_seized_relays_memory_has_nothing_of_a_delivered_message() {
    let network = start_network(24);
    let (alice, bob) = network.create_contacts();
    let holder_ids = alice.send_text("bob", "text");
    let fragments = Vec::from_iter(holder_ids.iter().flat_map(|&id| read_fragments(&network, id)));
    let address = &fragments[0].manifest.private.address.0[..16];
    let secrets = Vec::from_iter(fragments.iter().map(|fragment| &fragment.data[..16]).chain([address]));
    let has_secret = || {
        holder_ids.iter().any(|&id| {
            let memory = read_memory(network.get_process_id(id));
            secrets.iter().any(|secret| find_offset(&memory, secret).is_some())
        })
    };
    assert_eq!(bob.receive_texts(), ["text"]);
    assert!(has_secret(), "no holder has the address of the poll that has just ended");
    wait_until("no holder's memory has the address or a shard", || {
        std::thread::sleep(Duration::from_secs(5));
        !has_secret()
    });
}

#[test]
fn commands_work_when_stderr_refuses_writes() {
    let mut network = TestNetwork::start(&[]);
    let id = network.list_ids(Role::Relay)[0];
    network.kill_nodes(&[id]);
    let build_relay_command = |name: &str| {
        let mut command = build_command();
        command.arg("--data-dir").arg(&network.get_node(id).node.data_directory).args(["relay", name]);
        command.stdout(Stdio::null()).stderr(fs::File::create("/dev/full").unwrap());
        command
    };
    assert_eq!(build_relay_command("status").status().unwrap().code(), Some(1));
    let mut relay = BackgroundProcess::spawn(&mut build_relay_command("run"));
    wait_until("the relay answers", || build_relay_command("status").status().unwrap().success());
    assert_eq!(relay.terminate(), Some(0));
}
