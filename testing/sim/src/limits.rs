//! A limit gives a job its rate, on the simulator's clock.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join;
use shoal_client::Meter;
use shoal_kernel_model::{Hints, ModelMount};
use shoal_proto::Caller;
use shoal_proto::jobs::{Counts, Job, Limit, Measure, Request, Whom};
use shoal_proto::meta::SetAttr;
use tokio::time::sleep;

use crate::user::{User, tell_of, users};

/// Makes 64 calls in a millisecond, unless it is delayed.
async fn work(meter: &Meter, (measure, call): (Measure, Counts), calls: &Cell<u64>) {
    let job = Job { uid: 5, name: "7".into() };
    loop {
        for _ in 0..64 {
            while let Some(delay) = meter.delay(&job, measure) {
                // The simulator's clock has no finer steps.
                sleep(delay.max(Duration::from_millis(1))).await;
            }
            meter.count(job.clone(), call);
            calls.set(calls.get() + 1);
        }
        sleep(Duration::from_millis(1)).await;
    }
}

/// What the job has used before its mounts heard of the limit is no debt.
#[test]
fn a_job_that_is_limited_at_full_speed_goes_on_within_a_tenth_of_its_limit() {
    let read = (Measure::Bytes, Counts { read_bytes: 1 << 18, ..Counts::default() });
    let request = (Measure::Requests, Counts { requests: 1, ..Counts::default() });
    for (kind, per_second, allowed) in
        [(read, [Some(4 << 20), None], 160), (request, [None, Some(20)], 200)]
    {
        tell_of(0..2, |cluster| {
            let (calls, root) = (Rc::new(Cell::new(0)), User::on_new_host(cluster, "root"));
            for user in users::<2>(cluster) {
                let calls = calls.clone();
                user.begin(async move |client| {
                    join(client.report_jobs(), work(client.meter(), kind, &calls)).await
                });
            }
            cluster.world.run_for(1000);
            let limit = Limit { whom: Whom::Job("7".into()), per_second, lasts: None };
            root.run(cluster, async |it| it.ask_about_jobs(Request::SetLimit(limit)).await)
                .unwrap();
            cluster.world.run_for(2000);
            calls.set(0);
            cluster.world.run_for(10_000);
            assert!(calls.get().abs_diff(allowed) <= allowed / 10, "{calls:?} of {allowed} calls");
        });
    }
}

/// Reads 4 KiB at a time, or changes a file's mode. `used` counts the reads, or the requests.
async fn use_mount(mount: &ModelMount, path: &str, measure: Measure, used: &Cell<u64>) {
    let file = mount.open(path, libc::O_RDWR | libc::O_CREAT, 0o644).await.unwrap();
    mount.write(&file, 0, &[7; 4096]).await.and(mount.fsync(&file).await).unwrap();
    let chmod = || SetAttr { mode: Some(0o600), ..SetAttr::default() };
    loop {
        let count = match measure {
            Measure::Bytes => mount.read(&file, 0, 4096).await.unwrap().len() as u64 / 4096,
            // The change ends the mount's cache lock, so the next call fetches the file again.
            Measure::Requests => mount.set_attr(path, chmod()).await.map(|()| 2).unwrap(),
        };
        used.set(used.get() + count);
        sleep(Duration::from_millis(1)).await;
    }
}

/// A mount's own waits take nothing from the job's rate.
#[test]
fn a_limited_job_gets_its_rate_through_mounts() {
    for (measure, per_second) in
        [(Measure::Bytes, [Some(20 * 4096), None]), (Measure::Requests, [None, Some(20)])]
    {
        tell_of(0..2, |cluster| {
            let (calls, root) = (Rc::new(Cell::new(0)), User::on_new_host(cluster, "root"));
            let limit = Limit { whom: Whom::Job("7".into()), per_second, lasts: None };
            root.run(cluster, async |it| it.ask_about_jobs(Request::SetLimit(limit)).await)
                .unwrap();
            for (user, path) in users::<2>(cluster).into_iter().zip(["a", "b"]) {
                let calls = calls.clone();
                user.begin(async move |client| {
                    let caller = Caller { job: "7".into(), ..Caller::root() };
                    let delay = Box::new(|| Duration::ZERO);
                    let mount = ModelMount::exact(client.clone(), caller, Hints::Known, delay);
                    join(client.report_jobs(), use_mount(&mount, path, measure, &calls)).await
                });
            }
            cluster.world.run_for(5000);
            calls.set(0);
            cluster.world.run_for(10_000);
            assert!(calls.get().abs_diff(200) <= 20, "{calls:?} of 200, by {measure:?}");
        });
    }
}
