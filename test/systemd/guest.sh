#!/bin/bash
# Checks the package under systemd, udev and NetworkManager. It runs only inside the virtual machine of ./run.
set -u
base=/var/lib/courier/node relay=/mnt/relay/node relay_unit=courier@mnt-relay-node
disk_prefix=/dev/disk/by-id/scsi-0QEMU_QEMU_HARDDISK_
[ -b "${disk_prefix}relay" ] && [ -e /courier.deb ] || exit 2
failure_count=0

wait_until() { # TIMEOUT_SECONDS COMMAND...
	local deadline=$((SECONDS + $1))
	until "${@:2}" &>/dev/null; do
		[ $SECONDS -lt $deadline ] || return 1
		sleep 5
	done
}

check_condition() { # DESCRIPTION TIMEOUT_SECONDS COMMAND...
	local start=$SECONDS
	if wait_until "${@:2}"; then
		echo "ok after $((SECONDS - start)) s: $1"
	else
		echo "FAILED: $1"
		journalctl --no-pager --no-hostname --lines 12
		failure_count=$((failure_count + 1))
	fi
}

match_output() { "${@:2}" | grep -Eq "$1"; } # PATTERN COMMAND...
get_process_id() { systemctl show --property=MainPID --value "$1"; }

install_fleet() {
	dpkg --install /courier.deb
	mkfs.xfs -q -L relay "${disk_prefix}relay"
	printf 'LABEL=%s /mnt/%s auto nofail\n' output output relay relay >/etc/fstab
	mkdir /etc/systemd/system/courier.service.d
	printf '[Service]\nWatchdogSec=30\n' >/etc/systemd/system/courier.service.d/watchdog.conf
	systemctl daemon-reload
	systemctl start mnt-output.mount mnt-relay.mount
	courier init fleet /fleet
	courier init node $base --fleet /fleet --name base --role base --output-directory /mnt/output/delivered
	courier init node $relay --fleet /fleet --name relay --role relay
	printf 'listen = "127.0.0.1:7420"\ndiscovery = false\n' >>$base/courier.toml
	printf 'listen = "127.0.0.1:0"\ndiscovery = false\npeers = ["127.0.0.1:7420"]\ninbox_hook = ["/usr/share/courier/upgrade-hook.sh"]\n' >>$relay/courier.toml
	mkdir /var/lib/courier/bin
	printf '#!/bin/sh\ntouch /root-ran-it\nexec /usr/bin/realpath "$@"\n' | install /dev/stdin /var/lib/courier/bin/realpath
	chown -R courier: /var/lib/courier /mnt/output /mnt/relay
	systemctl start courier $relay_unit
}

has_open_file_on() { # UNIT DISK
	local device
	device=$(stat -L -c %r "$disk_prefix$2") && match_output "^$device$" stat -L -c %d /proc/"$(get_process_id "$1")"/fd/*
}

check_disk_dropout() { # UNIT DISK
	echo 1 >"/sys/block/$(basename "$(realpath "$disk_prefix$2")")/device/delete"
	sleep 10
	echo '- - -' | tee /sys/class/scsi_host/*/scan >/dev/null
	check_condition "$1 uses its $2 disk after a dropout" 200 has_open_file_on "$1" "$2"
}

check_slow_store() {
	local process_id fifo=$base/delivery_hook.stops
	wait_until 60 courier status -d $base
	process_id=$(get_process_id courier)
	runuser -u courier mkfifo $fifo # The next opening of the store blocks here.
	printf 'quota = "7GB"\ndelivery_hook = ["true"]' | courier config push -d $base --fleet /fleet --to base - >/dev/null
	sleep 70
	check_condition "the store is still opening after two watchdog timeouts" 0 eval "! courier status -d $base"
	{ rm $fifo; } 3<>$fifo
	check_condition "the base accepts the settings" 60 grep 7GB $base/courier.toml
	check_condition "the watchdog has not killed the base" 0 test "$(get_process_id courier)" = "$process_id"
}

check_upgrade() {
	printf '#!/bin/sh\ncase $* in *--dry-run* | config*) exec /usr/bin/courier "$@" ;; esac\nexit 2\n' >/courier-linux-amd64
	courier push -d $base --fleet /fleet --to relay /courier-linux-amd64 >/dev/null
	check_condition "the base shows the rollback of a binary that crashes" 250 match_output 'failed.*kept stopping' courier status -d $base --fleet
	cp /usr/bin/courier /courier-linux-amd64
	courier push -d $base --fleet /fleet --to relay /courier-linux-amd64 >/dev/null
	check_condition "the base shows a binary that works as applied" 200 match_output '^3 .*applied' courier status -d $base --fleet
	systemctl --no-block restart $relay_unit
	sleep 10
	check_condition "the unit starts that binary" 0 match_output "^$relay/bin/.*/courier$" readlink "/proc/$(get_process_id $relay_unit)/exe"
}

install_fleet >/dev/null
check_condition "root runs no program of the user courier" 0 test ! -e /root-ran-it
nmcli connection add con-name dhcp type ethernet connection.autoconnect-priority 1 >/dev/null
nmcli connection add con-name static type ethernet ip4 192.0.2.1/24 >/dev/null
nmcli --wait 0 connection up dhcp >/dev/null
check_disk_dropout $relay_unit relay
systemctl stop $relay_unit
check_slow_store
systemctl start $relay_unit
check_condition "a link without DHCP fails over to the next profile" 240 match_output 192.0.2.1 ip address show eth0
nmcli connection delete dhcp static >/dev/null
fallback_start=$SECONDS
check_upgrade
check_disk_dropout courier output
wait_until 300 eval '((SECONDS - fallback_start > 240))'
check_condition "a link without DHCP keeps its link-local address" 0 match_output fe80: ip address show eth0
nmcli --colors no --terse --fields NAME,STATE connection show
echo "$failure_count checks failed"
