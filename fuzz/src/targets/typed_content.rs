//! The bodies of instructions, file descriptors and chunks, and the text of an invitation.

use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::directory::Mirror;
use gullwing_protocol::genesis::NetworkId;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::identity::{Credentials, Route};
use gullwing_protocol::invitation::{Invitation, InvitationSecret};
use gullwing_protocol::mailbox::MailboxSecret;
use gullwing_protocol::message::{
    CHUNK_LENGTH, FileChunk, FileDescriptor, GroupSettings, GroupUpdate, Instruction, ListScope, MAX_FILE_LENGTH,
    MemberEntry, MemberReport, MembershipId, MessageId, Removal, RemovalSecret, TimerSetting,
};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Timestamp;

use crate::decode_canonical;

pub(super) fn check_input(bytes: &[u8]) -> bool {
    let descriptor = FileDescriptor::decode(bytes).inspect(|descriptor| {
        assert!(descriptor.count_chunks() as usize <= MAX_FILE_LENGTH.div_ceil(CHUNK_LENGTH));
    });
    let chunk = FileChunk::decode(bytes).inspect(|chunk| {
        assert!(chunk.index as usize * CHUNK_LENGTH < MAX_FILE_LENGTH);
    });
    // With a correct checksum, the input reaches the payload's decoder.
    let checksummed_text = decode_canonical::<Invitation>(bytes).map(|mut invitation| {
        let sources = std::mem::take(&mut invitation.sources);
        invitation.add_sources(sources);
        invitation.encode()
    });
    let invitation = Invitation::parse(&checksummed_text.unwrap_or_else(|| String::from_utf8_lossy(bytes).into()))
        .inspect(|invitation| assert!(invitation.link.route.is_valid()));
    // An update or report of release 0.4.0 lacks the last fields, which decode as zeros.
    let instruction = borsh::from_slice::<Instruction>(bytes).inspect(|instruction| {
        let encoding = encode_value(instruction);
        let rest = encoding.strip_prefix(bytes).expect("the encoding starts with the input");
        let has_appended_fields = matches!(instruction, Instruction::GroupUpdate(_) | Instruction::MemberReport(_));
        assert!(rest.iter().all(|byte| has_appended_fields && *byte == 0));
        assert!(decode_canonical::<Instruction>(&encoding).is_some());
    });
    descriptor.is_some() || chunk.is_some() || invitation.is_ok() || instruction.is_ok()
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    let (mailbox, membership_id, time) = (MailboxSecret::from_bytes([1; 32]), MembershipId([2; 16]), Timestamp(9));
    let route = Credentials::from_mailbox(&mailbox).sign_route(Route { revision: 0, mailbox: *mailbox.keys() });
    let removals = vec![Removal { secret: RemovalSecret([3; 16]), time }];
    let update = GroupUpdate {
        era_start: time,
        version: 1,
        membership_id,
        settings: GroupSettings { name: "team".into(), timer_seconds: Some(60), confirms_immediately: false },
        members: vec![MemberEntry { id: membership_id, version: 1, name: "bob".into(), route }],
        removals: removals.clone(),
        scope: ListScope::Part { index: 0, count: 1, requested_at: time },
        starts: Vec::new(),
        invitations: Vec::new(),
    };
    let (era_start, requested_at, routes) = (time, Some(time), vec![route]);
    let permitted_ids = Some(vec![membership_id]);
    let report =
        MemberReport { membership_id, is_member: true, removals, era_start, requested_at, routes, permitted_ids };
    let invitation = Invitation {
        network_id: NetworkId([4; 32]),
        link: ContactLink::from_mailbox(mailbox.keys()),
        secret: InvitationSecret([5; 16]),
        voucher: None,
        sources: vec![Mirror { id: NodeId([6; 32]), address: "mirror.invalid:1".into() }],
    };
    vec![
        encode_value(&Instruction::Join(invitation.secret)),
        encode_value(&Instruction::GroupUpdate(update)),
        encode_value(&Instruction::MemberReport(report)),
        encode_value(&Instruction::Timer(TimerSetting { time, seconds: Some(60) })),
        encode_value(&FileDescriptor {
            name: "a.txt".into(),
            media_type: "text/plain".into(),
            length: 3,
            hash: [7; 32],
        }),
        encode_value(&FileChunk { descriptor_id: MessageId([8; 16]), index: 0, chunk_count: 1, bytes: vec![9; 3] }),
        encode_value(&invitation),
        invitation.encode().into(),
    ]
}
