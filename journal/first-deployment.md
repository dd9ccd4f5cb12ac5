# A first deployment from the documentation alone

A model that had written none of the code installed the amd64 `.deb` and a git clone, enrolled a fleet, ran it as the
user `courier` in three network namespaces, and watched a growing miniSEED day file. It delivered by discovery and by
`disk sync`, revoked the truck and checked the hashes. Every step worked. The machine does not boot systemd, so the unit
itself was not run, and the USB disk was a directory on ext4.

## What was confusing

| Observation | Change |
| --- | --- |
| `config check` passed `[[watch]]` on a relay, which then refuses to start. It also ignored a missing output directory. | It loads the identity and checks both. |
| A key appended to `courier.toml` gave `unknown key "watch.rule.status_listen"`. | The error says to move it before the first table. |
| A revoked relay showed only "no contact". The cause was in its log. | The fault `key_refused`, believed only from a station or the base. |
| With `--quota 14TB`, the status said "of 76 GB". | It adds "free space limits the quota". |
| The pages list warnings by code, and `status` printed none. | It prints the code. |
| A mistyped `-d` said that the node is not running. | It says that the directory does not exist. |
| `send` as root failed with "permission denied". | The error names the daemon's user. |
| A missing relay store named no remedy. | A hint. |
| After `init store` as root, the service could not open its store. | A hint, and `chown` in the runbook. Changing the owner automatically was rejected: the user `courier` controls `output_directory`, and could make root give it a new directory anywhere. |
| "Enroll the base first" is not required. | Removed. |
| Three linked pages did not exist. | `TestEveryRelativeLinkResolves`. |
| A test that an urgent stream starves nothing failed: under `utility`, a new urgent file precedes a bulk file of 40 days. | Documented. Bulk does overtake normal files. |

## Input variants

372 variants of four scenario CSVs, `courier.toml`, a fleet description and four plan formats, saved as editors and
spreadsheets save them, gave no crash and no silent misreading. Two refusals of a fleet description were useless: one named
a Go struct field, and one called a no-break space "U+00C2". It now shares the explanations of `courier.toml`.

## A stale `api.json`

The client sent its token and request, and only then checked the server's token in the response.

- Testing the daemon's lock first leaves a race, and a probe that takes the lock can fail a starting daemon.
- A server that sends its token first gives it to every local user.
- **Chosen:** TLS with a new Ed25519 key at each start, pinned by `api.json`. The key is the URL's host, because the
  connection pool would otherwise reuse a connection that was verified for another node on the same port.

## A symbolic link between the check and the rename

The base checked each directory with `lstat`, fsynced its intent, and then renamed by path. With a directory swapped for
a link in between, all four cases of `base.TestDirectorySwappedForALinkRedirectsNothing` fail on that code.

- `os.Root` cannot rename into the root from staging, and has no `RENAME_NOREPLACE`.
- `openat2` with `RESOLVE_NO_SYMLINKS` needs Linux 5.6, and macOS would need a second implementation.
- **Chosen:** open each component with `O_NOFOLLOW` and rename relative to the last descriptor.

It costs CPU time. `BenchmarkDelivery/10kB` (10,000 files, tmpfs, 2 busy cores, alternating runs) took 2.58, 2.78 and
2.81 CPU seconds before, and 3.34, 2.98 and 2.95 after. Wall time was 30 to 42% longer under a rising load, and was not
measured on an idle machine. Keeping the descriptors for a whole batch should recover most of that.

## Version order after a restore with a wrong clock

A restored station does not know the versions that it sent after the backup, and its clock was the only thing that
exceeded them. No option was measured; they differ in which cases they get right.

- The base could prefer the later arrival when epochs differ. A slow relay would then overwrite a newer file after any
  restart.
- The station could publish which epochs it has heard of. That is causal, but it is a hint that may reach the base after
  the pieces, and it gives a partial order that the base's history cannot store.
- The base could request a late file again. That delivers it twice.
- **Chosen:** two more lower bounds of the time. Relays already record the end of each contact from the station's own
  clock, and no version leaves without a contact. The file's modification time covers a file that grew before the restore.

This is incomplete. A file that is written and accepted under the wrong clock, before that news arrives, still goes to
`versions/`. The modification time also adds a case: a version dated in the future now outranks those of a restored store.
That needs an instrument's clock to be corrected and the store to be lost, whereas a new computer with an unset clock is
the usual reason for a restore. [version-order.md](version-order.md) replaced the contact times with the second option.

## Wrong guesses in the new tests

- The proxy that cuts contacts closed with a reset, which discarded what the receiver had not read: of 300 kB sent, 50 to
  150 kB arrived. It now half-closes.
- The first clock test needed three relays to carry three different files. It failed under load, probably because a
  custody report missed the cut and the next relay got the same file, which is allowed. Each case now has one relay.
- In 25 repetitions on a 32-core VM with a load average near 300, the other new process-level tests failed once: a node
  of another fleet on that VM dialed the proxy's port, and the proxy accepts only one connection. A node keeps
  dialing a dead peer, whose port the kernel reuses. Each test listener now has a random host in 127.0.0.0/8, which also
  keeps other processes from taking a port between a test's choice of it and the daemon's bind.
