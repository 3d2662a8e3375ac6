use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use super::*;

const NODE: &str = r#"
cluster = "000102030405060708090a0b0c0d0e0f"
id = 4
name = "meta0"
role = "meta"
listen = "127.0.0.4:7200"
data_dir = "data"
domain = "rack1"
key_file = "/etc/shoal/server.key"
managers = ["mds1:7100"]
"#;

fn load(text: &str) -> (tempfile::TempDir, Result<NodeConfig, Error>) {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("node.toml"), text).unwrap();
    let config = NodeConfig::load(&dir.path().join("node.toml"));
    (dir, config)
}

#[test]
fn relative_paths_start_from_the_file() {
    let (dir, config) = load(NODE);
    let config = config.unwrap();
    assert_eq!(config.data_dir, dir.path().join("data"));
    assert_eq!(config.key_file, Path::new("/etc/shoal/server.key"));
}

#[test]
fn marks_need_no_setting_and_are_never_kept_under_etc() {
    let (dir, config) = load(NODE);
    let config = config.unwrap();
    assert_eq!(config.marks_dir(), dir.path().join("marks"));
    let packaged = NodeConfig { origin: "/etc/shoal/meta-mds1.toml".into(), ..config };
    assert_eq!(packaged.marks_dir(), Path::new("/var/lib/shoal/marks"));
    let set = NodeConfig { marks_dir: Some("/boot/marks".into()), ..packaged };
    assert_eq!(set.marks_dir(), Path::new("/boot/marks"));
}

#[test]
fn a_bad_config_is_refused_with_the_file_and_the_mistake() {
    for (right, wrong, complaint) in [
        ("domain =", "domian =", "unknown field `domian`"),
        ("id = 4", "", "missing field `id`"),
        ("id = 4", "id = 0", "ids start at 1"),
        ("\"meta\"", "\"mds\"", "unknown variant `mds`"),
        ("\"meta\"", "\"manager\"", "must be among `founders`"),
        ("127.0.0.4", "0.0.0.0", "set `advertise`"),
        ("mds1:7100", "mds1", "HOST:PORT"),
        ("[\"mds1:7100\"]", "[]", "`managers` is empty"),
    ] {
        let message = load(&NODE.replace(right, wrong)).1.unwrap_err().to_string();
        assert!(message.contains("node.toml") && message.contains(complaint), "{message}");
    }
}

#[test]
fn a_key_file_must_be_private() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("server.key");
    ServerKeys::generate().save(&path).unwrap();
    assert!(ServerKeys::load(&path).is_ok());

    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    assert!(matches!(ServerKeys::load(&path), Err(Error::Exposed { .. })));
}

#[test]
fn the_wrong_kind_of_key_file_is_refused_without_being_quoted() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("client.key");
    ServerKeys::generate().client().save(&path).unwrap();

    let message = ServerKeys::load(&path).err().unwrap().to_string();
    assert_eq!(message, format!("{}: this is not a server's key file", path.display()));
}

#[test]
fn sessions_and_open_files_outlive_a_rotation() {
    let old = ServerKeys::generate();
    let mut new = old.clone();
    assert!(new.rotate());
    new.revoke_old();

    assert!(new.find(old.client().key.fingerprint()).is_none());
    let session = shoal_proto::SessionId(7);
    assert_eq!(new.session_secret(session), old.session_secret(session));
    assert_eq!(new.capability_key().0, old.capability_key().0);
}
