//! Sizes on the command line.

/// As `lfs` and `find` read them: a bare `k`, `M`, `G`, `T` or `P` is a power of two.
pub fn parse(text: &str) -> anyhow::Result<u64> {
    let is_bare = text.to_ascii_lowercase().ends_with(['k', 'm', 'g', 't', 'p']);
    let text = format!("{text}{}", if is_bare { "iB" } else { "" });
    Ok(text.parse::<bytesize::ByteSize>().map_err(anyhow::Error::msg)?.as_u64())
}
