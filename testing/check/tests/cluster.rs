//! The program's command line. The scenarios are run by `shoal-cli`'s test of the same name, so that
//! `cargo test --test cluster` builds both programs.

use std::process::Command;

#[test]
fn each_example_in_the_help_is_accepted() {
    let program = std::env::current_exe().unwrap().parent().unwrap().with_file_name("shoal-check");
    let help = Command::new(&program).arg("--help").output().unwrap().stdout;
    // Addresses are looked up as they are parsed.
    let help = String::from_utf8(help).unwrap().replace("\\\n", "").replace("login1", "127.0.0.1");
    let calls = help.split(['\n', '&']).filter_map(|it| it.strip_prefix("  shoal-check "));
    let calls = Vec::from_iter(calls);
    assert!(!calls.is_empty(), "{help}");
    for call in calls {
        // What comes before `--help` is parsed first.
        let output = Command::new(&program).args(call.split_whitespace()).arg("--help").output();
        assert!(output.unwrap().status.success(), "{call}");
    }
}
