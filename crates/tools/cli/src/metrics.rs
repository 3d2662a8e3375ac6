//! Serves the process's metrics to Prometheus.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use ::metrics::counter;
use anyhow::Context;
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};

const BUCKETS_S: [f64; 14] =
    [0.0001, 0.00025, 0.001, 0.0025, 0.01, 0.025, 0.1, 0.25, 0.5, 1.0, 2.0, 5.0, 15.0, 60.0];
/// Samples are kept one by one until they are sorted into buckets, this often.
const UPKEEP_PERIOD: Duration = Duration::from_secs(2);
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_REQUEST_BYTES: u64 = 8 << 10;

/// Anyone may connect here, so it takes one connection at a time: a flood then costs the metrics,
/// and not the open files that the file system needs. The exporter's own listener has no limit.
pub fn serve(address: SocketAddr, shows_jobs: bool) -> anyhow::Result<()> {
    let listener = TcpListener::bind(address)
        .with_context(|| format!("cannot listen on {address} for metrics"))?;
    let metrics = PrometheusBuilder::new().set_buckets(&BUCKETS_S)?.install_recorder()?;
    let kept = metrics.clone();
    thread::Builder::new().name("metrics upkeep".into()).spawn(move || {
        loop {
            thread::sleep(UPKEEP_PERIOD);
            kept.run_upkeep();
        }
    })?;
    thread::Builder::new().name("metrics".into()).spawn(move || {
        for scraper in listener.incoming() {
            if let Err(error) = scraper.and_then(|scraper| answer(scraper, &metrics, shows_jobs)) {
                tracing::debug!(%error, "a scrape failed");
                thread::sleep(Duration::from_millis(10));
            }
        }
    })?;
    Ok(())
}

/// Jobs come and go, and the process's own recorder forgets no series. So these have one for each scrape.
fn of_jobs() -> String {
    let recorder = PrometheusBuilder::new().build_recorder();
    ::metrics::with_local_recorder(&recorder, || {
        for (job, counts) in shoal_manager::active_jobs() {
            // Prometheus has a label `job` of its own.
            let name = crate::jobs::shown(&job.name);
            // The exporter takes a backslash for an escape, and would give two names one series.
            let labels = [("uid", job.uid.to_string()), ("batch_job", name.replace('\\', r"\\"))];
            counter!("shoal_job_read_bytes_total", &labels).absolute(counts.read_bytes);
            counter!("shoal_job_written_bytes_total", &labels).absolute(counts.written_bytes);
            counter!("shoal_job_requests_total", &labels).absolute(counts.requests);
        }
    });
    recorder.handle().render()
}

/// Every request gets the same answer.
fn answer(mut scraper: TcpStream, metrics: &PrometheusHandle, shows_jobs: bool) -> io::Result<()> {
    scraper.set_read_timeout(Some(SCRAPE_TIMEOUT))?;
    scraper.set_write_timeout(Some(SCRAPE_TIMEOUT))?;
    for line in BufReader::new(&scraper).take(MAX_REQUEST_BYTES).lines() {
        if line?.is_empty() {
            break;
        }
    }
    let (mut body, kind) = (metrics.render(), "text/plain; version=0.0.4");
    body.extend(shows_jobs.then(of_jobs));
    let head =
        format!("Content-Type: {kind}\r\nContent-Length: {}\r\nConnection: close", body.len());
    scraper.write_all(format!("HTTP/1.1 200 OK\r\n{head}\r\n\r\n{body}").as_bytes())
}
