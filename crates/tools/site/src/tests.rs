use std::path::PathBuf;

use tempfile::TempDir;

use super::*;

fn init_with(dir: &TempDir, text: &str) -> Result<PathBuf, Error> {
    let (path, out) = (dir.path().join("cluster.toml"), dir.path().join("out"));
    fs::write(&path, text).unwrap();
    init(&path, &out).map(|_| out)
}

fn config(out: &Path, host: &str, name: &str) -> NodeConfig {
    NodeConfig::load(&out.join(format!("hosts/{host}/{name}.toml"))).unwrap()
}

#[test]
fn servers_and_clients_get_the_networks() {
    let dir = TempDir::new().unwrap();
    let example = EXAMPLE.replace("# networks =", "networks =").replace("# fallback_", "fallback_");
    let out = init_with(&dir, &example).unwrap();
    let client = ClientConfig::load(&out.join("client/client.toml")).unwrap();
    let (server, networks) =
        (config(&out, "oss3", "object-oss3.1"), [client.networks, client.fallback_networks]);
    assert_eq!([server.networks, server.fallback_networks], networks);
    assert_eq!(
        Vec::from_iter(networks.concat().into_iter().map(String::from)),
        ["-ib0", "-ib1", "advertised"]
    );
}

#[test]
fn each_host_gets_its_servers_and_clients_get_no_server_key() {
    let dir = TempDir::new().unwrap();
    let out = init_with(&dir, EXAMPLE).unwrap();

    let second = config(&out, "oss3", "object-oss3.1");
    assert_eq!((second.address().as_str(), second.domain.as_str()), ("oss3:7401", "rack2"));
    assert_eq!(second.data_dir, Path::new("/srv/nvme1/shoal"));
    assert_eq!(config(&out, "mds2", "manager1").founders.len(), 3 + 4 + 12);

    let client = ClientConfig::load(&out.join("client/client.toml")).unwrap();
    assert!(second.keys().unwrap().find(client.keys().unwrap().key.fingerprint()).is_some());
    assert!(!out.join("client").join(SERVER_KEY).exists());
}

#[test]
fn a_second_run_keeps_keys_and_ids_and_never_reuses_one() {
    let dir = TempDir::new().unwrap();
    let out = init_with(&dir, EXAMPLE).unwrap();
    let (kept, struck) = (config(&out, "oss6", "object-oss6"), config(&out, "mds4", "meta-mds4"));
    let key = fs::read(&kept.key_file).unwrap();

    init_with(&dir, &EXAMPLE.replace("mds[1-4]", "mds[1-3]")).unwrap();
    assert!(!out.join("hosts/mds4").exists());
    init_with(&dir, EXAMPLE).unwrap();
    assert_eq!(config(&out, "oss6", "object-oss6"), kept);
    assert_eq!(fs::read(&kept.key_file).unwrap(), key);
    assert_eq!(config(&out, "mds4", "meta-mds4").id, struck.id, "it may have been a slip");

    // As the guide says for the name of a server that was forgotten.
    let register = fs::read_to_string(out.join(REGISTER)).unwrap();
    let register = register.replace(&format!("meta-mds4 = {}\n", struck.id), "");
    fs::write(out.join(REGISTER), register).unwrap();
    init_with(&dir, EXAMPLE).unwrap();
    assert!(config(&out, "mds4", "meta-mds4").id > kept.id.max(struck.id));
}

#[test]
fn a_key_that_has_lost_its_register_is_not_replaced() {
    let dir = TempDir::new().unwrap();
    let out = init_with(&dir, EXAMPLE).unwrap();
    let key = fs::read(out.join(SERVER_KEY)).unwrap();
    fs::remove_file(out.join(REGISTER)).unwrap();
    assert!(init_with(&dir, EXAMPLE).is_err());
    assert_eq!(fs::read(out.join(SERVER_KEY)).unwrap(), key);
}

#[test]
fn no_disk_slips_to_another_server_when_one_is_struck_or_a_manager_moves() {
    let dir = TempDir::new().unwrap();
    let out = init_with(&dir, EXAMPLE).unwrap();
    let kept = config(&out, "oss1", "object-oss1.1");
    let refusal = |text: String| init_with(&dir, &text).unwrap_err().to_string();

    let slipped = refusal(EXAMPLE.replace("\"/srv/nvme0/shoal\", ", ""));
    assert!(slipped.contains("oss1:/srv/nvme1/shoal is object-oss1.1's"), "{slipped}");
    init_with(&dir, &EXAMPLE.replace("/srv/nvme0/shoal", "")).unwrap();
    assert_eq!(config(&out, "oss1", "object-oss1.1"), kept);
    assert!(!out.join("hosts/oss1/object-oss1.toml").exists());

    assert!(refusal(EXAMPLE.replace("mds[1-3]", "mds[1,3-4]")).contains("is manager2's"));
    init_with(&dir, &EXAMPLE.replace("mds[1-3]", "mds1,mds4,mds3")).unwrap();
    assert_eq!(config(&out, "mds4", "manager1").address(), "mds4:7100");
}

#[test]
fn a_mistake_in_the_cluster_file_is_named() {
    for (right, wrong, complaint) in [
        ("mds[1-3]", "mds[1-2]", "3 managers, not 2"),
        ("mds[1-4]", "mds[1-4", "not a host list"),
        ("/srv/ssd/shoal-meta", "/srv/ssd/shoal-manager", "meta-mds1 needs an absolute path"),
        ("domain = \"rack1\"", "rack = 1", "unknown field `rack`"),
    ] {
        let error =
            init_with(&TempDir::new().unwrap(), &EXAMPLE.replace(right, wrong)).unwrap_err();
        assert!(error.to_string().contains(complaint), "{error}");
    }
}

#[test]
fn a_layout_whose_metadata_would_stop_with_one_of_three_domains_is_refused() {
    let refusal =
        |text: String| init_with(&TempDir::new().unwrap(), &text).unwrap_err().to_string();
    let crowded = refusal(EXAMPLE.replace("[[manager]]", "[[manager]]\ndomain = \"rack1\""));
    assert!(crowded.contains("the managers would stop with failure domain rack1"), "{crowded}");

    let five = EXAMPLE.replace("replicas = 3", "replicas = 5").replace("mds[1-3]", "mds[1-5]");
    let with_three_in = |hosts: &str| {
        let more = "[[meta]]\nhosts = \"x[1-3]\"\ndisks = [\"/meta\"]\ndomain = \"rack1\"\n";
        five.replace("mds[1-4]", hosts) + more
    };
    assert!(refusal(with_three_in("mds[1-2]")).contains("5 replicas would not survive"));
    init_with(&TempDir::new().unwrap(), &with_three_in("mds[1-3]")).unwrap();
}

#[test]
fn five_replicas_are_advised_from_sixteen_metadata_servers_on() {
    let is_advised = |(metas, replicas)| {
        let dir = TempDir::new().unwrap();
        let text = (EXAMPLE.replace("replicas = 3", &format!("replicas = {replicas}")))
            .replace("mds[1-3]", &format!("mds[1-{replicas}]"))
            .replace("mds[1-4]", &format!("mds[1-{metas}]"));
        fs::write(dir.path().join("cluster.toml"), text).unwrap();
        init(&dir.path().join("cluster.toml"), &dir.path().join("out")).unwrap().advice.is_some()
    };
    assert_eq!([(15, 3), (16, 3), (16, 5)].map(is_advised), [false, true, false]);
}
