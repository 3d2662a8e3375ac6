//! One client runs a program, and another tries to overwrite its file.

use shoal_client::{Client, OpenFlags};
use shoal_proto::map::Role;
use shoal_proto::{Caller, Errno, FileId};

use crate::cluster::Cluster;
use crate::eviction::tell;
use crate::user::User;

/// With a sync before the close, so that the client stays registered as a writer for a while.
async fn build(client: &Client) -> Result<FileId, Errno> {
    let flags = OpenFlags { truncate: true, ..OpenFlags::WRITE.create(0o755) };
    let file = client.paths(&Caller::root()).open("/program", flags).await?;
    let id = file.id();
    file.write(0, b"code").await?;
    file.sync().await.and(file.close().await).and(Ok(id))
}

fn start(cluster: &mut Cluster, runner: &User, program: FileId) -> shoal_client::RunHold {
    runner.run(cluster, async move |client| client.hold_program(program).await).unwrap()
}

#[test]
fn a_program_is_not_overwritten_until_it_exits_whichever_server_fails() {
    tell(|cluster, runner, builder| {
        for server in cluster.hosts_of(Some(Role::Meta)) {
            let program = builder.run(cluster, build).unwrap();
            let run = start(cluster, runner, program);
            cluster.kill(server);
            assert_eq!(builder.run(cluster, build), Err(Errno::TextBusy));
            cluster.start(server);
            cluster.world.run_for(15_000);

            cluster.world.set_paused(server, true);
            runner.run(cluster, async |_| drop(run));
            assert_eq!(builder.run(cluster, build), Ok(program));
            cluster.world.set_paused(server, false);
            cluster.world.run_for(15_000);
        }
    });
}

#[test]
fn a_runners_hold_ends_with_its_eviction_and_begins_again_in_its_next_session() {
    tell(|cluster, runner, builder| {
        let program = builder.run(cluster, build).unwrap();
        let run = start(cluster, runner, program);
        cluster.world.set_paused(runner.host, true);
        assert_eq!(builder.run(cluster, build), Err(Errno::TextBusy));
        cluster.world.run_for(40_000);
        assert_eq!(builder.run(cluster, build), Ok(program));
        cluster.world.set_paused(runner.host, false);
        cluster.world.run_for(10_000);
        assert_eq!(builder.run(cluster, build), Err(Errno::TextBusy));
        runner.run(cluster, async |_| drop(run));
    });
}

#[test]
fn a_program_that_is_run_over_and_over_costs_no_more_messages() {
    tell(|cluster, runner, builder| {
        let program = builder.run(cluster, build).unwrap();
        let first = start(cluster, runner, program);
        runner.run(cluster, async move |client| {
            drop(first);
            for _ in 0..10 {
                tokio::time::sleep(std::time::Duration::from_millis(700)).await;
                let sent = client.session().sent();
                drop(client.hold_program(program).await.unwrap());
                assert_eq!(client.session().sent(), sent);
            }
        });
        assert_eq!(builder.run(cluster, build), Ok(program));
    });
}

#[test]
fn of_a_start_and_a_write_that_race_just_one_is_refused() {
    use std::time::Duration;

    use tokio::time::sleep;

    /// Longer than any refusal takes.
    const HELD: Duration = Duration::from_secs(2);
    tell(|cluster, runner, builder| {
        for delay in 0..24 {
            let program = builder.run(cluster, build).unwrap();
            // This ends the builder's time as a writer.
            let run = start(cluster, runner, program);
            runner.run(cluster, async |_| drop(run));
            let file = builder.run(cluster, async move |client| {
                client.open(&Caller::root(), program, OpenFlags::WRITE).await.unwrap()
            });
            let mut started = runner.begin(async move |client| {
                sleep(Duration::from_millis(delay % 8)).await;
                let run = client.hold_program(program).await;
                sleep(HELD).await;
                run.map(drop)
            });
            let mut written = builder.begin(async move |_| {
                sleep(Duration::from_millis(2)).await;
                let written = file.write(0, b"more").await.map(drop);
                sleep(HELD).await;
                file.close().await.and(written)
            });
            cluster.world.run_for(5_000);
            let outcomes = [started.try_recv().unwrap(), written.try_recv().unwrap()];
            let is_right = outcomes.contains(&Ok(())) && outcomes.contains(&Err(Errno::TextBusy));
            assert!(is_right, "round {delay}: {outcomes:?}");
        }
    });
}
