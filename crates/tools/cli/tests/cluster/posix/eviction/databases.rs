//! SQLite keeps every committed row, wherever in a transaction its mount is evicted.

use std::path::Path;
use std::process::Command;

use shoal_testkit::{cluster, run};

use super::{Program, Witness, evict};
use crate::posix::on_both;

const SCHEMA: &str = "create table rows (writer, serial, padding);
    create index by_padding on rows (writer, padding)";

fn sql(path: &Path, text: &str) -> String {
    run(Command::new("sqlite3").arg(path).arg(text))
}

fn insertion(writer: &str, count: u32) -> String {
    format!(
        "with serials(it) as (select 1 union select it + 1 from serials where it < {count})
        insert into rows select '{writer}', it, hex(randomblob(50)) from serials;"
    )
}

#[test]
fn sqlite_loses_no_committed_row_to_a_transaction_that_outlives_its_lock() {
    let cluster = cluster!(mounts: 2);
    let kinds = ["deferred", "immediate", "exclusive"];
    let cases = kinds.into_iter().flat_map(|kind| [1, 3, 300].map(|rows| (kind, rows)));
    let transactions = Vec::from_iter(cases.map(|(kind, rows)| {
        let [here, there] = on_both(&cluster, &format!("{kind}-{rows}"));
        sql(&there, &format!("{SCHEMA}; {}", insertion("first", 1)));
        let begin = format!("begin {kind}; select * from rows not indexed;");
        (Program::start(Command::new("sqlite3").arg(here), &begin), there, rows)
    }));
    evict(&cluster, || {
        transactions.iter().for_each(|(_, path, rows)| _ = sql(path, &insertion("other", *rows)));
    });

    for (mut evicted, path, rows) in transactions {
        evicted.send(&format!("{} commit;", insertion("evicted", 1)));
        evicted.finish();
        let counts = "select writer, count(*) from rows not indexed group by writer";
        let found = sql(&path, &format!("{counts}; pragma integrity_check"));
        assert_eq!(found, format!("first|1\nother|{rows}\nok\n"));
    }
}

/// Commits to each database in a loop, with pauses of up to `argv[2]` seconds. It answers a line once each has another
/// row. At the end of its input it prints what is wrong with the databases.
const COMMITTER: &str = "
import contextlib, itertools, os, random, sqlite3, sys, threading, time
writer, committed, is_over = sys.argv[1], {name: set() for name in sys.argv[3:]}, False
def connect(name, timeout): return contextlib.closing(sqlite3.connect(name, timeout, isolation_level=None))
def loop(name):
    for serial in itertools.takewhile(lambda _: not is_over, itertools.count()):
        with contextlib.suppress(sqlite3.Error), connect(name, 1) as database:
            database.execute('begin immediate')
            [[value]] = database.execute('select value from counter')
            database.execute('insert into rows values (?, ?, hex(randomblob(8)))', [writer, serial])
            database.execute('update counter set value = ?', [value + 1])
            database.execute('commit')
            committed[name].add((serial,))
        time.sleep(random.uniform(0, float(sys.argv[2])))
threads = [threading.Thread(target=loop, args=[name], daemon=True) for name in committed]
for thread in threads: thread.start()
for _ in sys.stdin:
    before, began = {name: len(it) for name, it in committed.items()}, time.monotonic()
    while any(len(committed[name]) == count for name, count in before.items()):
        assert time.monotonic() < began + 120, 'a database takes no commit'
        time.sleep(0.1)
    print('.', flush=True)
is_over = True
for thread in threads: thread.join()
for name, rows in committed.items():
    with connect(name, 120) as database:
        lost = rows - set(database.execute('select serial from rows not indexed where writer = ?', [writer]))
        [[surplus]] = database.execute('select value - (select count(*) from rows) from counter')
        integrity = list(database.execute('pragma integrity_check'))
    if lost or surplus or integrity != [('ok',)]: print(name, lost, surplus, integrity)
print('checked')";

#[test]
fn sqlite_loses_no_committed_row_to_evictions_at_no_special_moment() {
    let cluster = cluster!(mounts: 2);
    let names = Vec::from_iter((0..32).map(|it| format!("{it}/db")));
    for path in names.iter().map(|name| cluster.mount(1).join(name)) {
        std::fs::create_dir(path.parent().unwrap()).unwrap();
        sql(&path, &format!("{SCHEMA}; create table counter as select 0 as value"));
    }
    let start = |mount: usize, pause: &str| {
        let mut python = Command::new("python3");
        python.args(["-Ic", COMMITTER, &format!("mount{mount}"), pause]).args(&names);
        Program::start(python.current_dir(cluster.mount(mount)), "")
    };
    let spared = Witness::start(&cluster, 1, None).into_session();
    // It goes first, since SQLite's locks are not fair.
    let mut other = start(1, "1");
    let mut evicted = start(0, "0.02");
    for _ in 0..4 {
        let wake = || {
            other.ask("");
            cluster.resume("mount0");
        };
        Witness::start(&cluster, 0, Some(spared)).evict(&cluster, || cluster.pause("mount0"), wake);
        evicted.ask("");
    }
    assert_eq!([evicted, other].map(Program::finish), ["checked\n"; 2]);
}
