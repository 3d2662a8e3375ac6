//! Trial switches.
#![allow(missing_docs)]
use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

const NAMES: [(&str, u64); 10] = [("per", 2), ("longest", 10), ("nagle", 0), ("cap", 20), ("session", 0), ("raft", 0), ("control", 0), ("gather", 16), ("busy", 128), ("window", 0)];
static VALUES: [AtomicU64; 10] = [const { AtomicU64::new(0) }; 10];
pub static WRITES: [[AtomicU64; 4]; 16] = [const { [const { AtomicU64::new(0) }; 4] }; 16];
fn load() {
    let text = std::fs::read_to_string(std::env::var("SHOAL_TRIAL").unwrap_or("/tmp/shoal-trial".into())).unwrap_or_default();
    for ((name, default), value) in NAMES.iter().zip(&VALUES) {
        let found = text.split_whitespace().find_map(|it| it.strip_prefix(name)?.strip_prefix('=')?.parse().ok());
        value.store(found.unwrap_or(*default), Relaxed);
    }
}
static START: LazyLock<()> = LazyLock::new(|| {
    load();
    std::thread::spawn(|| loop {
        std::thread::sleep(Duration::from_millis(250));
        load();
        let counts = Vec::from_iter(WRITES.iter().take(13).map(|it| it.each_ref().map(|it| it.swap(0, Relaxed))));
        if counts.iter().flatten().sum::<u64>() > 100 {
            let now = std::time::SystemTime::now().duration_since(std::time::UNIX_EPOCH).unwrap().as_secs_f64();
            use std::io::Write;
            let path = std::env::var("SHOAL_PACKETS").unwrap_or("/var/tmp/run-new/packets".into());
            if let Ok(mut file) = std::fs::OpenOptions::new().append(true).create(true).open(path) {
                let _ = file.write_all(format!("[{now:.3}, {counts:?}]\n").as_bytes());
            }
        }
    });
});
pub fn knob(name: &str) -> u64 {
    *START;
    VALUES[NAMES.iter().position(|it| it.0 == name).unwrap()].load(Relaxed)
}
