#!/bin/sh
# Builds static binaries, .deb packages and SHA256SUMS in dist/. Needs Go and dpkg-deb.
# Usage: packaging/build.sh [TARGET...]
set -eu
cd "$(dirname "$0")/.."
umask 022
export CGO_ENABLED=0
[ $# -gt 0 ] || set -- linux-amd64 linux-arm64 linux-armv7 darwin-amd64 darwin-arm64

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
package_root=$work_directory/root
host_binary=$work_directory/courier

build_binary() { # GOOS GOARCH OUTPUT
	GOOS=$1 GOARCH=$2 GOARM=7 go build -trimpath -ldflags='-s -w' -o "$3" ./cmd/courier
}

install_completion() { # SHELL PATH
	"$host_binary" completion "$1" >"$work_directory/completion"
	install -D -m 0644 "$work_directory/completion" "$package_root/usr/share/$2"
}

stage_shared_files() {
	documentation=$package_root/usr/share/doc/courier-dtn
	units=$package_root/lib/systemd/system
	mkdir -p "$documentation" "$units" "$package_root/DEBIAN"
	cp -r README.md CHANGELOG.md docs packaging/prometheus/alerts.yml "$documentation"
	cp LICENSE "$documentation/copyright"
	cp packaging/courier.service packaging/courier-remount@.service "$units"
	# The instance name of the template is the node directory, as escaped by systemd-escape --path.
	sed 's|/var/lib/courier/node|%f|' packaging/courier.service >"$units/courier@.service"
	install -D -m 0644 packaging/modules-load.conf "$package_root/usr/lib/modules-load.d/courier.conf"
	# The low number lets every other file override it.
	install -D -m 0644 packaging/sysctl.conf "$package_root/usr/lib/sysctl.d/00-courier.conf"
	install -D packaging/uplink/rclone-hook.sh "$package_root/usr/share/courier/rclone-hook.sh"
	install -D packaging/events/consumer.py "$package_root/usr/share/courier/consumer.py"
	install -D packaging/upgrade-hook.sh "$package_root/usr/share/courier/upgrade-hook.sh"
	install -D -t "$package_root/usr/lib/courier" packaging/mount-node-disk packaging/remount-disk
	install -D -m 0600 packaging/fallback.nmconnection "$package_root/usr/lib/NetworkManager/system-connections/courier-fallback.nmconnection"
	install -D -m 0644 packaging/NetworkManager.conf "$package_root/usr/lib/NetworkManager/conf.d/00-courier.conf"
	install -D -m 0644 packaging/udev.rules "$package_root/lib/udev/rules.d/90-courier.rules"
	install packaging/debian/postinst packaging/debian/prerm "$package_root/DEBIAN"
	install_completion bash bash-completion/completions/courier
	install_completion zsh zsh/vendor-completions/_courier
	install_completion fish fish/vendor_completions.d/courier.fish
}

build_package() { # BINARY DEBIAN_ARCHITECTURE
	install -D "$1" "$package_root/usr/bin/courier"
	sed "s/@VERSION@/$version/; s/@ARCHITECTURE@/$2/" packaging/debian/control >"$package_root/DEBIAN/control"
	dpkg-deb --root-owner-group -Zgzip --build "$package_root" "dist/courier-dtn_${version}_$2.deb"
}

build_binary "$(go env GOHOSTOS)" "$(go env GOHOSTARCH)" "$host_binary"
version=$("$host_binary" --version)
version=${version##* }
stage_shared_files
mkdir -p dist
rm -f dist/courier-*

for target; do
	system=${target%-*} go_architecture=${target#*-} debian_architecture=${target#*-}
	[ "$go_architecture" != armv7 ] || go_architecture=arm debian_architecture=armhf
	build_binary "$system" "$go_architecture" "dist/courier-$target"
	[ "$system" != linux ] || build_package "dist/courier-$target" "$debian_architecture"
done
cd dist
sha256sum courier-* >SHA256SUMS
