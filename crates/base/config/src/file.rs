//! Reading and writing TOML files, with errors that name the file.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;

/// A file that could not be read, understood or written.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot read {path}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot write {path}: {cause}")]
    Write { path: PathBuf, cause: io::Error },
    #[error("{path}: {reason}")]
    Invalid { path: PathBuf, reason: String },
    #[error("the key file {path} is open to other users; run `chmod 600 {path}`")]
    Exposed { path: PathBuf },
    #[error("this takes the key in {path}, which you may not read; run it as root")]
    Withheld { path: PathBuf },
}

/// An error quotes the line at fault, so this is not for secrets.
pub fn read<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    parse(path, toml::de::Error::to_string)
}

/// As [`read`], but refuses a file that others may use, and never quotes it in an error.
pub fn read_secret<T: DeserializeOwned>(path: &Path, kind: &str) -> Result<T, Error> {
    if fs::metadata(path).is_ok_and(|file| file.permissions().mode() & 0o077 != 0) {
        return Err(Error::Exposed { path: path.into() });
    }
    parse(path, |_| format!("this is not a {kind}'s key file")).map_err(|error| match error {
        Error::Read { path, cause } if cause.kind() == io::ErrorKind::PermissionDenied => {
            Error::Withheld { path }
        }
        other => other,
    })
}

fn parse<T: DeserializeOwned>(
    path: &Path,
    explain: impl FnOnce(&toml::de::Error) -> String,
) -> Result<T, Error> {
    let text =
        fs::read_to_string(path).map_err(|cause| Error::Read { path: path.into(), cause })?;
    toml::from_str(&text)
        .map_err(|error| Error::Invalid { path: path.into(), reason: explain(&error) })
}

/// Replaces the file whole, for anyone to read.
pub fn write(path: &Path, value: &impl Serialize) -> Result<(), Error> {
    replace(path, value, 0o644)
}

/// As [`write()`], but for its owner alone to read.
pub fn write_secret(path: &Path, value: &impl Serialize) -> Result<(), Error> {
    replace(path, value, 0o600)
}

/// A reader, or a crash, finds the old file or the new one whole.
fn replace(path: &Path, value: &impl Serialize, mode: u32) -> Result<(), Error> {
    let draft = path.with_added_extension("new");
    let attempt = || {
        let text = toml::to_string(value).map_err(io::Error::other)?;
        // One left by a crash may have another mode.
        let _ = fs::remove_file(&draft);
        let mut file = File::options().write(true).create_new(true).mode(mode).open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, path)
    };
    attempt().map_err(|cause| Error::Write { path: path.into(), cause })
}

/// Where `named` is, when the file at `config` names it.
pub fn beside(config: &Path, named: &Path) -> PathBuf {
    config.parent().unwrap_or(Path::new("")).join(named)
}
