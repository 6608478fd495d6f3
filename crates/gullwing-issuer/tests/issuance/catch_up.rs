//! What a restored issuer with real files recovers from a running validator.

use gullwing_issuer::{IssuerStatus, inspect_voucher, update_voucher};
use gullwing_protocol::voucher::Audience;

use super::*;

async fn stop_node(node: AbortOnDropHandle<()>) {
    node.abort();
    assert!(node.await.unwrap_err().is_cancelled());
}

#[tokio::test]
async fn counts_recovered_debits_against_escrow_that_its_backup_lacks() {
    const TOKEN_COUNT: u64 = 3 * ESCROWED_TOKEN_COUNT;
    let issuer = TestIssuer::new();
    let (_validator, node, voucher) = (issuer.start_validator(5_000), issuer.start_node(), issuer.create_voucher(100));
    issuer.wait_for_checkpoint().await;
    for tokens in issuer.blind_tokens(TOKEN_COUNT as usize).chunks(4) {
        issuer.redeem_voucher(voucher, tokens).await.unwrap();
    }
    stop_node(node).await;
    std::fs::remove_file(issuer.directory.path().join("vouchers/accounts")).unwrap();
    let _node = issuer.start_node();
    assert_eq!(issuer.redeem_voucher(voucher, &[]).await, Ok(100 - TOKEN_COUNT));
    issuer.wait_for_checkpoint().await;
    let response = issuer.fetch_page("/status").await;
    let status: IssuerStatus = serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
    let key = status.keys.iter().find(|key| key.epoch == CURRENT_EPOCH).unwrap();
    assert_eq!(key.signed_token_count, TOKEN_COUNT, "{status:?}");
    assert!(key.escrowed_token_count > TOKEN_COUNT, "{status:?}");
}

#[tokio::test]
async fn recovers_the_terms_of_each_vouchers_last_debit_and_keeps_later_ones() {
    let issuer = TestIssuer::new();
    let (_validator, node, path) = (issuer.start_validator(5_000), issuer.start_node(), issuer.directory.path());
    let vouchers = [(); 3].map(|()| issuer.create_voucher(8));
    let set_terms =
        |voucher: &Voucher, terms| update_voucher(path, voucher.into(), |settings, _| settings.terms = terms);
    issuer.wait_for_checkpoint().await;
    let names = vouchers.iter().map(|voucher| format!("{}.toml", VoucherId::from(voucher))).chain(["accounts".into()]);
    let paths = names.map(|name| path.join("vouchers").join(name));
    let copies = Vec::from_iter(paths.map(|path| (std::fs::read(&path).unwrap(), path)));
    let expires_at = Some(SystemClock.now() + Duration::from_hours(1));
    let raised_terms =
        VoucherTerms { token_count: 50, daily_token_count: Some(9), expires_at, audience: Audience::Public };
    let mut expected = [raised_terms, VoucherTerms::from_quota(4), VoucherTerms::from_quota(30)];
    for (voucher, terms) in vouchers.iter().zip(expected) {
        set_terms(voucher, terms).unwrap();
        issuer.redeem_voucher(*voucher, &issuer.blind_tokens(4)).await.unwrap();
    }
    stop_node(node).await;

    copies.iter().for_each(|(content, path)| std::fs::write(path, content).unwrap());
    expected[2] = set_terms(&vouchers[2], VoucherTerms::from_quota(6)).unwrap().settings.terms;
    let _node = issuer.start_node();
    assert_eq!(issuer.redeem_voucher(vouchers[1], &issuer.blind_tokens(1)).await, Err(Refusal::VoucherExhausted));
    assert_eq!(vouchers.map(|voucher| inspect_voucher(path, (&voucher).into()).unwrap().settings.terms), expected);
}

#[tokio::test]
async fn a_restore_does_not_renew_the_days_allowance() {
    let issuer = TestIssuer::new();
    let (_validator, node, path) = (issuer.start_validator(5_000), issuer.start_node(), issuer.directory.path());
    let terms = VoucherTerms { daily_token_count: Some(4), ..VoucherTerms::from_quota(50) };
    let voucher = gullwing_issuer::create_voucher_with_terms(path, terms, None).unwrap();
    issuer.wait_for_checkpoint().await;
    let (path, tokens) = (path.join("vouchers/accounts"), issuer.blind_tokens(5));
    let copy = std::fs::read(&path).unwrap();
    assert_eq!(issuer.redeem_voucher(voucher, &tokens[..3]).await, Ok(1));
    stop_node(node).await;

    std::fs::write(path, copy).unwrap();
    let _node = issuer.start_node();
    assert_eq!(issuer.redeem_voucher(voucher, &tokens[3..]).await, Err(Refusal::AllowanceExhausted));
    assert_eq!(issuer.redeem_voucher(voucher, &tokens[3..4]).await, Ok(0));
}

/// A client repeats an overloaded batch before any other, also one that it began before the issuer's restore.
#[tokio::test]
async fn finally_refuses_a_batch_for_a_replaced_key_whose_escrow_is_used() {
    let issuer = TestIssuer::new();
    let network_path = issuer.directory.path().join(NETWORK_FILE_NAME);
    let mut genesis = read_genesis(&network_path).unwrap();
    let old_key = create_token_key(issuer.directory.path(), Epoch(CURRENT_EPOCH.0 - 2)).unwrap();
    genesis.directory.issuers[0].keys[0] = old_key.clone();
    std::fs::write(network_path, genesis.to_toml()).unwrap();
    let issuer = TestIssuer { verifier: TokenVerifier::new(&old_key).unwrap(), ..issuer };
    let (_node, voucher) = (issuer.start_node(), issuer.create_voucher(100));
    let tokens = issuer.blind_tokens(ESCROWED_TOKEN_COUNT as usize);
    for batch in tokens.chunks(4) {
        issuer.redeem_voucher(voucher, batch).await.unwrap();
    }
    assert_eq!(issuer.redeem_voucher(voucher, &issuer.blind_tokens(4)).await, Err(Refusal::UnknownIssuerKey));
    assert_eq!(issuer.redeem_voucher(voucher, &tokens[..4]).await, Ok(100 - ESCROWED_TOKEN_COUNT));
}
