//! The crates under `crates/client` keep the shape that `docs/design/mount.md` gives them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use syn::visit::{self, Visit};
use syn::{Item, ItemImpl, ItemMod, ItemUse, Type, UseTree, Visibility};

const MOUNT: [&str; 5] = ["fuse", "bypass-server", "kernel-model", "process", "vfs"];

/// A path from its crate's root.
type Module = Vec<String>;

struct Source {
    path: PathBuf,
    /// Without comments and tests.
    code: String,
    /// Each path that it names, as written.
    paths: Vec<Vec<String>>,
    /// Those that it only passes on, by `pub use`.
    exports: Vec<Vec<String>>,
    /// The types to which it gives methods of their own.
    types: BTreeSet<String>,
}

impl Source {
    fn note_use(&mut self, mut path: Vec<String>, tree: &UseTree) {
        match tree {
            UseTree::Path(step) => {
                path.push(step.ident.to_string());
                self.note_use(path, &step.tree);
            }
            UseTree::Group(group) => {
                group.items.iter().for_each(|it| self.note_use(path.clone(), it))
            }
            UseTree::Name(name) => self.paths.push([path, vec![name.ident.to_string()]].concat()),
            UseTree::Rename(name) => self.paths.push([path, vec![name.ident.to_string()]].concat()),
            UseTree::Glob(_) => self.paths.push(path),
        }
    }
}

impl Visit<'_> for Source {
    fn visit_item_use(&mut self, item: &ItemUse) {
        let before = self.paths.len();
        self.note_use(Vec::new(), &item.tree);
        if !matches!(item.vis, Visibility::Inherited) {
            self.exports.extend(self.paths.drain(before..));
        }
    }

    fn visit_path(&mut self, path: &syn::Path) {
        if path.segments.len() > 1 {
            self.paths.push(path.segments.iter().map(|it| it.ident.to_string()).collect());
        }
        visit::visit_path(self, path);
    }

    fn visit_item_impl(&mut self, item: &ItemImpl) {
        if let (None, Type::Path(name)) = (&item.trait_, &*item.self_ty) {
            self.types.extend(name.path.segments.last().map(|it| it.ident.to_string()));
        }
        visit::visit_item_impl(self, item);
    }

    /// Only tests are modules within a file.
    fn visit_item_mod(&mut self, _: &ItemMod) {}
}

fn all_crates() -> Vec<String> {
    let all = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../client")).unwrap();
    all.map(|it| it.unwrap().file_name().into_string().unwrap()).collect()
}

fn sources(name: &str) -> BTreeMap<Module, Source> {
    let top = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join(format!("../../client/{name}/src"))
        .canonicalize()
        .unwrap();
    let read = |path: PathBuf| {
        let (text, within) = (
            fs::read_to_string(&path).unwrap(),
            path.strip_prefix(&top).unwrap().with_extension(""),
        );
        let steps = within.iter().map(|it| it.to_str().unwrap().to_owned());
        let lines = text
            .lines()
            .take_while(|it| *it != "mod tests {")
            .filter(|it| !it.trim().starts_with("//"));
        let code = Vec::from_iter(lines).join("\n");
        let mut source = Source {
            path: within.clone(),
            code,
            paths: Vec::new(),
            exports: Vec::new(),
            types: BTreeSet::new(),
        };
        syn::parse_file(&text).unwrap().items.iter().for_each(|it: &Item| source.visit_item(it));
        (steps.filter(|it| it != "mod" && it != "lib").collect(), source)
    };
    let files = glob::glob(top.join("**/*.rs").to_str().unwrap()).unwrap().map(Result::unwrap);
    files.filter(|it| !it.ends_with("tests.rs")).map(read).collect()
}

/// The file that has what `module` calls `path`, past any re-exports.
fn resolve(all: &BTreeMap<Module, Source>, module: &Module, path: &[String]) -> Module {
    let mut found = module.clone();
    for step in path {
        match step.as_str() {
            "crate" => found.clear(),
            "super" => drop(found.pop()),
            "self" => {}
            _ if all.contains_key(&[&found[..], std::slice::from_ref(step)].concat()) => {
                found.push(step.clone())
            }
            _ if found == *module => break,
            _ => {
                let export = all[&found].exports.iter().find(|it| it.last() == Some(step));
                return export.map_or(found.clone(), |it| resolve(all, &found, it));
            }
        }
    }
    found
}

/// The other files that `module` names. Outside the mount's crates a module may use the modules that it is a part
/// of, as to add methods to `Client`.
fn imports(name: &str, all: &BTreeMap<Module, Source>, module: &Module) -> BTreeSet<Module> {
    let (source, is_strict) = (&all[module], MOUNT.contains(&name));
    let paths = source.paths.iter().chain(source.exports.iter().filter(|_| is_strict));
    let counts = |it: &Module| if is_strict { it != module } else { !module.starts_with(it) };
    paths.map(|it| resolve(all, module, it)).filter(counts).collect()
}

#[test]
fn no_imports_form_a_circle() {
    let mut circles = Vec::new();
    for name in all_crates() {
        let all = sources(&name);
        let mut left =
            BTreeMap::from_iter(all.keys().map(|it| (it.clone(), imports(&name, &all, it))));
        // What imports nothing that is left, or is imported by nothing, is in no circle.
        while let Some(outside) = left.keys().find(|it| {
            !left[*it].iter().any(|it| left.contains_key(it))
                || !left.values().any(|other| other.contains(*it))
        }) {
            left.remove(&outside.clone());
        }
        circles.extend(left.keys().map(|it| format!("{name}/{}", all[it].path.display())));
    }
    assert_eq!(circles, [""; 0]);
}

#[test]
fn no_type_of_the_mount_has_methods_in_more_than_two_files() {
    for name in MOUNT {
        let all = sources(name);
        for own in all.values().flat_map(|it| &it.types) {
            let files =
                Vec::from_iter(all.values().filter(|it| it.types.contains(own)).map(|it| &it.path));
            assert!(files.len() <= 2, "{name}: {own} has methods in {files:?}");
        }
    }
}

/// `bypass` and `mounts` are part of programs too, and ask only about those themselves.
#[test]
fn only_the_crate_process_reads_proc() {
    for name in all_crates().iter().filter(|it| *it != "process") {
        for Source { path, mut code, .. } in sources(name).into_values() {
            if name == "bypass" || name == "mounts" {
                code = code.replace("/proc/self/", "").replace("/proc/thread-self/", "");
            }
            assert!(
                !code.contains("\"/proc") && !code.contains("procfs::"),
                "{name}/{}",
                path.display()
            );
        }
    }
}

#[test]
fn vfs_makes_no_system_call_and_reads_no_clock_but_its_runtimes() {
    let banned =
        ["std::fs", "std::io", "std::net", "std::os", "std::process", "std::thread", "std::env"];
    let banned = [
        &banned[..],
        &["std::time::Instant", "std::time::SystemTime", "tokio::task::spawn_blocking"],
    ]
    .concat();
    for Source { path, code, paths, .. } in sources("vfs").into_values() {
        assert!(!code.contains("unsafe"), "{}", path.display());
        for named in paths.iter().map(|it| it.join("::")) {
            let is_foreign = named.starts_with("rustix::") && named != "rustix::param::page_size";
            assert!(
                !is_foreign && !banned.iter().any(|it| named.starts_with(it)),
                "{}: {named}",
                path.display()
            );
        }
    }
}
