//! Runs the target that `GULLWING_FUZZ_TARGET` names under libFuzzer, with its samples added to `corpus/TARGET`.
#![no_main]

use std::sync::LazyLock;

use gullwing_fuzz::targets::{Target, find_target};

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    let name = std::env::var("GULLWING_FUZZ_TARGET").expect("GULLWING_FUZZ_TARGET is not set");
    let target = find_target(&name).unwrap_or_else(|| panic!("no target is named {name}"));
    for (index, sample) in (target.list_samples)().iter().enumerate() {
        std::fs::write(format!("corpus/{name}/sample-{index}"), sample).expect("cannot write to the corpus");
    }
    target
});

libfuzzer_sys::fuzz_target!(init: LazyLock::force(&TARGET), |bytes: &[u8]| {
    (TARGET.check_input)(bytes);
});
