//! Every relative link in the project's Markdown files leads to a file, and to a heading if it names one.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

fn parse(text: &str) -> Parser<'_> {
    Parser::new_ext(text, Options::ENABLE_TABLES)
}

/// The anchors that GitHub gives the headings of `text`.
fn anchors(text: &str) -> BTreeSet<String> {
    let (mut anchors, mut title) = (BTreeSet::new(), String::new());
    for event in parse(text) {
        match event {
            Event::Start(Tag::Heading { .. }) => title.clear(),
            Event::Text(words) | Event::Code(words) => title.push_str(&words),
            Event::End(TagEnd::Heading(_)) => {
                let mut anchor = title.to_lowercase().replace(' ', "-");
                anchor.retain(|letter| letter.is_alphanumeric() || "-_".contains(letter));
                anchors.insert(anchor);
            }
            _ => {}
        }
    }
    anchors
}

fn resolves(page: &Path, link: &str) -> bool {
    let (path, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if path.is_empty() { page.into() } else { page.with_file_name(path) };
    match anchor {
        "" => target.exists(),
        _ => fs::read_to_string(target).is_ok_and(|text| anchors(&text).contains(anchor)),
    }
}

fn project() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(3).unwrap()
}

#[test]
fn every_relative_link_and_anchor_resolves() {
    check_pages_in(project());
}

#[test]
fn the_packages_pages_have_no_dead_link() {
    let pages = tempfile::tempdir().unwrap();
    shoal_testkit::run(
        std::process::Command::new(project().join("packaging/copy-pages")).arg(pages.path()),
    );
    check_pages_in(pages.path());
}

fn check_pages_in(root: &Path) {
    let folders = ["benchmarks", "crates", "docs", "examples", "journal", "packaging", "testing"];
    let patterns = folders.map(|folder| root.join(folder).join("**/*.md"));
    let pages: Vec<_> = (patterns.into_iter().chain([root.join("*.md")]))
        .flat_map(|pattern| glob::glob(pattern.to_str().unwrap()).unwrap())
        .map(Result::unwrap)
        .collect();
    assert!(pages.contains(&root.join("README.md")));

    let mut broken = Vec::new();
    for page in pages {
        for event in parse(&fs::read_to_string(&page).unwrap()) {
            if let Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) = event
                && !dest_url.contains(':')
                && !resolves(&page, &dest_url)
            {
                broken.push(format!("{}: {dest_url}", page.display()));
            }
        }
    }
    assert!(broken.is_empty(), "these links lead nowhere:\n{}", broken.join("\n"));
}
