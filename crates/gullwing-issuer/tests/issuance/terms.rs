//! A voucher's allowance, expiry and refill.

use std::sync::atomic::{AtomicU32, Ordering};

use gullwing_issuer::{create_voucher_with_terms, find_voucher, inspect_voucher, list_vouchers, update_voucher};
use gullwing_protocol::voucher::Audience;

use super::*;

/// The system's clock plus a number of days.
#[derive(Default)]
struct DayClock(AtomicU32);

impl Clock for DayClock {
    fn now(&self) -> Timestamp {
        SystemClock.now() + Duration::from_hours(24) * self.0.load(Ordering::Relaxed)
    }
}

/// Runs `operation` while the issuer runs with its clock `day_count` days ahead.
async fn run_on_day(issuer: &TestIssuer, day_count: u32, operation: impl Future<Output = ()>) {
    let host = Host { clock: Arc::new(DayClock(day_count.into())), ..Host::default() };
    let shutdown = CancellationToken::new();
    let (result, ()) = tokio::join!(run_issuer(issuer.directory.path(), host, shutdown.clone()), async {
        operation.await;
        shutdown.cancel();
    });
    result.unwrap();
}

#[tokio::test]
async fn an_allowance_holds_across_restarts_and_does_not_accumulate() {
    let (issuer, terms) =
        (TestIssuer::new(), VoucherTerms { daily_token_count: Some(3), ..VoucherTerms::from_quota(8) });
    let (path, tokens) = (issuer.directory.path(), issuer.blind_tokens(9));
    let voucher = create_voucher_with_terms(path, terms, None).unwrap();
    let redeem = async |range: std::ops::Range<usize>| issuer.redeem_voucher(voucher, &tokens[range]).await;
    run_on_day(&issuer, 0, async { assert_eq!(redeem(0..2).await, Ok(1)) }).await;
    for _ in 0..2 {
        run_on_day(&issuer, 0, async {
            assert_eq!(redeem(2..3).await, Ok(0));
            assert_eq!([redeem(3..4).await, redeem(0..0).await], [Err(Refusal::AllowanceExhausted); 2]);
        })
        .await;
    }
    let report = inspect_voucher(path, (&voucher).into()).unwrap();
    assert_eq!((report.spent_count, report.remaining_count, report.daily_remaining_count), (3, 5, Some(0)));
    run_on_day(&issuer, 3, async {
        assert_eq!([redeem(3..7).await, redeem(3..6).await], [Err(Refusal::AllowanceExhausted), Ok(0)]);
    })
    .await;
    run_on_day(&issuer, 4, async {
        assert_eq!([redeem(6..9).await, redeem(6..8).await], [Err(Refusal::VoucherExhausted), Ok(0)]);
    })
    .await;
}

/// Returns the responses that cost a holder of `voucher` no token.
async fn observe_voucher(issuer: &TestIssuer, voucher: Voucher) -> (Result<u64, Refusal>, Response) {
    let request = Request::GetAllowance { voucher: voucher.secret, audience: Audience::Private };
    (issuer.redeem_voucher(voucher, &[]).await, issuer.send_request(request).await)
}

#[tokio::test]
async fn the_holders_of_a_shared_voucher_observe_no_draw_of_the_current_epoch() {
    for (audience, daily_token_count, expected_counts) in [
        (Audience::Invitation, None, [40, 34, 28]),
        (Audience::Public, None, [40, 35, 30]),
        (Audience::Public, Some(33), [33, 33, 30]),
        // The voucher of a link that release 0.4.0 has published.
        (Audience::Private, Some(12), [12, 12, 12]),
    ] {
        let (issuer, terms) = (TestIssuer::new(), VoucherTerms { daily_token_count, ..VoucherTerms::from_quota(40) });
        let voucher = create_voucher_with_terms(issuer.directory.path(), terms, None).unwrap();
        for (day_count, expected_count) in (0..).zip(expected_counts) {
            run_on_day(&issuer, day_count, async {
                issuer.send_request(Request::GetAllowance { voucher: voucher.secret, audience }).await;
                let first_observation = observe_voucher(&issuer, voucher).await;
                assert_eq!(first_observation.0, Ok(expected_count), "audience={audience:?}, day_count={day_count}");
                for tokens in issuer.blind_tokens(6).chunks(3) {
                    assert_eq!(issuer.redeem_voucher(voucher, tokens).await, Ok(expected_count));
                    assert_eq!(observe_voucher(&issuer, voucher).await, first_observation);
                }
            })
            .await;
        }
    }
}

#[tokio::test]
async fn an_expired_voucher_completes_only_its_paid_requests_until_it_is_extended() {
    let issuer = TestIssuer::new();
    let (path, voucher, tokens, _node) =
        (issuer.directory.path(), issuer.create_voucher(5), issuer.blind_tokens(2), issuer.start_node());
    let set_expiry = |time| update_voucher(path, (&voucher).into(), |settings, _| settings.terms.expires_at = time);
    assert_eq!(issuer.redeem_voucher(voucher, &tokens[..1]).await, Ok(4));
    assert!(set_expiry(Some(SystemClock.now() - Duration::from_secs(1))).unwrap().is_expired);
    assert_eq!(issuer.redeem_voucher(voucher, &tokens[..1]).await, Ok(0));
    for tokens in [&tokens[..], &[]] {
        assert_eq!(issuer.redeem_voucher(voucher, tokens).await, Err(Refusal::VoucherExpired));
    }
    set_expiry(None).unwrap();
    assert_eq!(issuer.redeem_voucher(voucher, &tokens).await, Ok(3));
}

#[test]
fn a_change_never_undoes_a_concurrent_revocation() {
    let issuer = TestIssuer::new();
    let path = issuer.directory.path();
    for _ in 0..20 {
        let voucher = issuer.create_voucher(5);
        std::thread::scope(|scope| {
            scope.spawn(|| revoke_voucher(path, &voucher).unwrap());
            while update_voucher(path, (&voucher).into(), |settings, _| settings.terms.token_count += 1).is_ok() {}
        });
    }
    assert!(list_vouchers(path).unwrap().is_empty());
}

#[test]
fn lists_a_voucher_of_an_earlier_release_beside_a_damaged_one() {
    let issuer = TestIssuer::new();
    let (path, ids) = (issuer.directory.path(), ["1", "2"].map(|digit| "0".repeat(63) + digit));
    for (id, content) in ids.iter().zip(["damaged", "format_version = 1\ntoken_count = 18446744073709551615\n"]) {
        std::fs::write(path.join(format!("vouchers/{id}.toml")), content).unwrap();
    }
    let [Ok(report), Err(_)] = &list_vouchers(path).unwrap()[..] else { panic!("expected a report and an error") };
    assert_eq!((report.remaining_count, report.id), (u64::MAX, find_voucher(path, &ids[1]).unwrap()));
    assert!(matches!(find_voucher(path, &ids[1][..8]), Err(IssuerError::AmbiguousVoucherId { voucher_count: 2, .. })));
}

#[tokio::test]
async fn a_step_of_the_hosts_clock_renews_no_allowance() {
    let (issuer, terms) =
        (TestIssuer::new(), VoucherTerms { daily_token_count: Some(3), ..VoucherTerms::from_quota(8) });
    let (_validator, clock) = (issuer.start_validator(0), Arc::new(DayClock::default()));
    let voucher = create_voucher_with_terms(issuer.directory.path(), terms, None).unwrap();
    let check_allowance = async {
        issuer.wait_for_checkpoint().await;
        assert_eq!(issuer.redeem_voucher(voucher, &issuer.blind_tokens(3)).await, Ok(0));
        clock.0.store(1, Ordering::Relaxed);
        assert_eq!(issuer.redeem_voucher(voucher, &issuer.blind_tokens(3)).await, Err(Refusal::AllowanceExhausted));
    };
    let host = Host { clock: clock.clone(), ..Host::default() };
    tokio::select! {
        result = run_issuer(issuer.directory.path(), host, CancellationToken::new()) => panic!("exited: {result:?}"),
        () = check_allowance => {}
    }
}

#[tokio::test]
#[should_panic(expected = "the restore has removed the allowance")]
async fn a_restore_keeps_an_allowance_that_release_0_4_0_has_set() {
    let issuer = TestIssuer::new();
    let (_validator, voucher) = (issuer.start_validator(0), issuer.create_voucher(8));
    let (directory, id) = (issuer.directory.path(), VoucherId::from(&voucher));
    let (path, backup) = (directory.join(format!("vouchers/{id}.toml")), "format_version = 1\ntoken_count = 8\n");
    std::fs::write(&path, format!("{backup}daily_token_count = 3\nis_allowance_decided = true\n")).unwrap();
    run_on_day(&issuer, 0, async {
        issuer.wait_for_checkpoint().await;
        assert_eq!(issuer.redeem_voucher(voucher, &issuer.blind_tokens(3)).await, Ok(0));
    })
    .await;
    std::fs::write(&path, backup).unwrap();
    run_on_day(&issuer, 0, async { _ = issuer.redeem_voucher(voucher, &[]).await }).await;
    let allowance = inspect_voucher(directory, id).unwrap().settings.terms.daily_token_count;
    assert_eq!(allowance, Some(3), "the restore has removed the allowance");
}
