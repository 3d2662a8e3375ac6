# Lays a finished `$build` out under a new `$root`, for either kind of package. `$libraries` is where
# those go, and `$system` what comes before lib/systemd and sbin.
here=$(dirname "$0")
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
chmod 755 "$root"
umask 022

# Writes standard input to a file of the package.
put() {
	install -D -m "${2:-644}" /dev/stdin "$root/$1"
}

install -D -s "$build/shoal" "$root/usr/bin/shoal"
install -d "$root/etc/shoal"
# Cargo leaves the libraries in deps/ whether it built them for their own sake or for the tests.
install -D -s -m 644 -t "$root/$libraries" "$build/deps/libshoal.so" "$build/deps/libshoal_preload.so"
put usr/include/shoal.h <"$here/../crates/client/capi/shoal.h"
sed "s,^libdir=.*,libdir=/$libraries," "$here/../crates/client/capi/shoal.pc" | put "$libraries/pkgconfig/shoal.pc"
put "${system}sbin/mount.shoal" 755 <"$here/mount.shoal"
# A remount with no line in fstab goes by the type that the kernel shows.
ln -s mount.shoal "$root/${system}sbin/mount.fuse.shoal"
ln -s mount.shoal "$root/${system}sbin/mount.fuseblk.shoal"
for role in manager meta object; do
	sed "s/ROLE/$role/" "$here/server.service" | put "${system}lib/systemd/system/shoal-$role@.service"
done
put "${system}lib/systemd/system-generators/shoal-disks" 755 <"$here/disks.generator"
"$build/shoal" completions bash | put usr/share/bash-completion/completions/shoal
"$build/shoal" completions zsh | put usr/share/zsh/vendor-completions/_shoal
"$build/shoal" completions fish | put usr/share/fish/vendor_completions.d/shoal.fish
"$build/shoal" manpages "$root/usr/share/man/man1"
gzip -9n "$root"/usr/share/man/man1/*
install -d "$root/usr/share/man/man8"
ln -s ../man1/shoal-mount.1.gz "$root/usr/share/man/man8/mount.shoal.8.gz"
install -D -m 644 -t "$root/usr/share/shoal" "$here/alerts.yml" "$here/dashboard.json"
"$here/copy-pages" "$root/usr/share/doc/shoal"
