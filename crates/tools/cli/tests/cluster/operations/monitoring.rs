//! A real Prometheus, with the shipped rules and the dashboard's queries; and the logs.

use std::net::SocketAddr;
use std::process::{Child, Stdio};

use serde_json::json;
use shoal_testkit::{Node, cluster, eventually};

use super::*;

struct Prometheus {
    process: Child,
    address: SocketAddr,
}

impl Prometheus {
    fn watch(cluster: &TestCluster) -> Self {
        let beside =
            |node: &Node, step| SocketAddr::new(node.address.ip(), node.address.port() + step);
        let target = |node| json!({"targets": [beside(node, 1)], "labels": {"server": node.name}});
        let targets: Vec<_> = cluster.local().nodes().iter().map(target).collect();
        // JSON is YAML.
        let config = json!({
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [format!("{PACKAGING}/alerts.yml")],
            "scrape_configs": [{"job_name": "shoal", "static_configs": targets}],
        });
        fs::write(cluster.scratch("prometheus.yml"), config.to_string()).unwrap();
        // A mount listens for nothing but metrics, so its own port is free.
        let address = beside(cluster.node("mount0"), 0);
        let mut command = Command::new("prometheus");
        command.arg("--config.file=prometheus.yml").arg("--storage.tsdb.path=prometheus");
        command.arg(format!("--web.listen-address={address}")).current_dir(cluster.scratch(""));
        Self { process: command.stderr(Stdio::null()).spawn().unwrap(), address }
    }

    /// The series that a query gives, or `None` if it fails.
    fn query(&self, query: &str) -> Option<Vec<Value>> {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--noproxy", "*", "--data-urlencode", &format!("query={query}")]);
        let output = curl.arg(format!("http://{}/api/v1/query", self.address)).output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).ok()?["data"]["result"].as_array().cloned()
    }

    #[track_caller]
    fn wait_for(&self, query: &str) {
        self.wait_for_label(query, None);
    }

    /// Waits until a query gives some series, and all of them have the label.
    #[track_caller]
    fn wait_for_label(&self, query: &str, label: Option<&str>) {
        let is_named = |series: &Value| label.is_none_or(|it| series["metric"][it].is_string());
        eventually(&format!("{query}, by {label:?}"), TIMEOUT, || {
            self.query(query).is_some_and(|all| !all.is_empty() && all.iter().all(is_named))
        });
    }
}

impl Drop for Prometheus {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn shipped(name: &str) -> String {
    fs::read_to_string(format!("{PACKAGING}/{name}")).unwrap()
}

#[test]
fn prometheus_scrapes_every_node_and_raises_the_right_alerts() {
    let cluster = cluster!(mounts: 2);
    super::jobs::switch_on_job_metrics(&cluster);
    let prometheus = Prometheus::watch(&cluster);
    under_load(&cluster, "run", || ());
    prometheus.wait_for("count(up == 1) == 11");
    prometheus.wait_for("count(count by (server) (shoal_request_seconds_bucket)) == 11");

    let (alerts, dashboard) = (shipped("alerts.yml"), shipped("dashboard.json"));
    let both = format!("{alerts}{dashboard}");
    let words = both.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    words.filter(|word| word.starts_with("shoal_")).for_each(|name| prometheus.wait_for(name));

    // How full and how fast the disk is, is up to the machine that runs this.
    prometheus.wait_for(r#"absent(ALERTS{alertname!~".*Disk.*|.*Slow.*"})"#);
    cluster.kill("meta0");
    under_load(&cluster, "after-an-election", || ());
    let dashboard: Value = serde_json::from_str(&dashboard).unwrap();
    let panels = column(&dashboard["panels"], "targets");
    for target in panels.into_iter().flat_map(|targets| targets.as_array().unwrap()) {
        let query = target["expr"].as_str().unwrap().replace("$__rate_interval", "1h");
        let legend = target["legendFormat"].as_str().unwrap_or_default();
        let label = legend.strip_prefix("{{").and_then(|rest| rest.strip_suffix("}}"));
        prometheus.wait_for_label(&query, label);
    }

    // With `bool`, a comparison gives a series also while it is false.
    for rule in alerts.split("expr: ").skip(1) {
        let (query, rest) = rule.split_once('\n').unwrap();
        let measure =
            ["> ", "< ", "== "].iter().fold(query.replace("absent", ""), |query, sign| {
                query.replace(sign, &format!("{sign}bool "))
            });
        prometheus.wait_for_label(&measure, rest.contains("$labels.server").then_some("server"));
    }

    cluster.kill("meta1");
    prometheus.wait_for(r#"ALERTS{alertname="ShoalServerDown", server="meta0"}"#);
    prometheus.wait_for(r#"ALERTS{alertname="ShoalShardUnavailable"}"#);
    prometheus.wait_for(r#"ALERTS{alertname="ShoalUnhealthy"}"#);
    cluster.kill("manager0");
    cluster.kill("manager1");
    prometheus.wait_for(r#"ALERTS{alertname="ShoalNoManager"}"#);
}

#[test]
fn every_line_of_a_json_log_is_an_object_even_the_one_that_says_why_the_server_ended() {
    let cluster = cluster!();
    let start = |node: &Node| {
        let mut command = cluster.tool(node.role.name());
        command.arg("--config").arg(&node.config).env("SHOAL_LOG_JSON", "1");
        command
    };
    let parse = |line: &str| serde_json::from_str::<Value>(line).expect(line);
    for node in ["manager0", "meta0", "object0"].map(|name| cluster.node(name)) {
        let last_words = parse(&complaint(&mut start(node)));
        assert_eq!(last_words["level"], "ERROR");
        assert!(last_words["fields"]["message"].as_str().unwrap().contains("in use"));

        cluster.kill(&node.name);
        let log = cluster.scratch("json.log");
        let mut server = start(node).stderr(File::create(&log).unwrap()).spawn().unwrap();
        let healed = cluster.local().wait_until_healthy();
        server.kill().and_then(|()| server.wait()).unwrap();
        healed.unwrap();
        let lines: Vec<_> = fs::read_to_string(log).unwrap().lines().map(parse).collect();
        assert!(
            lines.iter().all(|line| line["timestamp"].is_string() && line["level"].is_string())
        );
        assert!(lines.iter().any(|line| line["fields"]["message"] == "serving"));
        cluster.up();
    }
}

#[test]
fn the_guide_has_a_remedy_for_each_alert() {
    let (alerts, guide) = (shipped("alerts.yml"), shipped("../docs/admin/monitoring.md"));
    for alert in alerts.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(guide.contains(&format!("| `{alert}` |")), "{alert}");
    }
}
