# Assumptions about libraries and system calls

The [structure review](structure-review.md) took its statements about the kernel, `crypto/hpke` and `crypto/x509` from memory.
A model that had written none of the code then read them against the Linux man pages, excerpts of the kernel's source, Go
1.26.8 and the modules of `go.mod`. Nothing ran on macOS, ARM or NFS.

## Mismatches

Each is fixed. The named test fails without the fix.

| assumption | source | fact and effect | test |
| --- | --- | --- | --- |
| The TOML decoder refuses a repeated key. | go-toml `unmarshaler.go`, `byFold` | It matches fields in any letter case, but finds duplicates only in the same case. `[[Watch]]` silently discarded every earlier `[[watch]]`, whose files were never sent. | `config.TestParseRefusesTwoSpellingsOfAKey` |
| Only after EIO can a failed rename have taken effect. | rename(2), BUGS | On NFS any failure can. The base took the file for undelivered, although it was in the output tree. It now checks the destination; an uplink that is faster still hides it. | `base.TestRenameThatTakesEffectAndFailsIsADelivery` |
| exFAT behind FUSE cannot be recognized. | a mounted exfat-fuse image | `statfs` says only FUSE, but `st_dev` is the block device. The base refuses such a mount. | `vfs.TestFATIsRecognized`, with that image |
| `vfs.File` is safe against a concurrent `Close`. | `os.File.Fd` | The number is invalid after `Close`, so a hole could be punched in another file. No caller punches and closes concurrently. | `vfs.TestRangeOperationsUseNoClosedDescriptor` |
| `SA_RESTART` hides EINTR. | statfs(2), fallocate(2), `os.ignoringEINTR` | It does not, and `x/sys/unix` does not retry. An operation could fail once. | none: it needs a file system that returns EINTR |

## Assumptions that hold

| assumption | source | note |
| --- | --- | --- |
| A write error is reported once, and a later fsync proves nothing. | fsync(2), `errseq_sample` | A new descriptor does not see a reported error, so logs write unmarked records again at a start. Packs and staging also abandon writes that overlap a failed fsync. `fdatasync` is not used. |
| fsync covers the direct descriptor's writes; a name needs an fsync of its directory. | fsync(2) | Errors reach every descriptor of the file only since Linux 4.13. |
| Unaligned `O_DIRECT` fails with EINVAL or is cached. | open(2) | Both are handled. |
| Direct and cached writes may share a file. | open(2), `dio_warn_stale_pagecache` | The page advises against it. A collision fails the next fsync with EIO, and `cacheMutex` excludes it. |
| Hooks may start during direct I/O. | open(2), `syscall/exec_linux.go` | `fork` would corrupt it, but Go uses `CLONE_VM` and `CLONE_VFORK`. |
| A punched range reads as zeros, and its neighbours stay. | fallocate(2) | A punch can fail with ENOSPC, so packs truncate first. |
| `sync_file_range` without a wait consumes no error. | sync_file_range(2), `syscall_linux_arm.go` | Only the wait flags report errors. ARM's argument order is handled. |
| `RENAME_NOREPLACE` fails with EINVAL where it is unsupported. | rename(2) | The fallback checks and renames in two steps. |
| The lock ends with the daemon. | flock(2) | It would survive `exec` in a hook, but Go opens with `O_CLOEXEC`. NFS needs the write access that it has. |
| `statfs` counts in `f_frsize`, which is never 0. | statvfs(3), `statfs_by_dentry` | The kernel substitutes `f_bsize`. |
| `madvise` on the Go heap changes no content. | madvise(2) | `MADV_NOHUGEPAGE` forbids huge pages and does not restore the default. Unmapped parts are skipped. |
| `unix.Open` handles large files on 32 bits. | `syscall_linux.go` | It adds `O_LARGEFILE`. |
| `Sync` flushes the drive on macOS. | `poll/fd_fsync_darwin.go` | It uses `F_FULLFSYNC`, and plain fsync where that is unsupported, as on SMB. |
| Any user may select BBR; `SO_SNDBUF` is doubled and capped. | tcp(7), socket(7), `tcp_bbr_cong_ops` | BBR is `TCP_CONG_NON_RESTRICTED`. |
| `hpke.Open` refuses short input and low-order points; a stored key gives the same public key. | `hpke.go`, `kem.go`, `ecdh/x25519.go` | `Bytes` clamps the private key, as X25519 does anyway. HPKE does not authenticate the sender; the signature does. |
| Only `isCanonical` keeps a certificate unique. | `x509/parser.go` | The parser checks no signature or time, and ignores bytes after the signature. |
| TLS calls `VerifyConnection` with a certificate, and checks possession of its key. | `handshake_server_tls13.go`, `handshake_client_tls13.go` | Possession is checked after the callback, which only adds a certificate that the fleet key signed. |
| Raw blocks fit between TLS records. | `tls/conn.go` | Go reads ahead only within one `Read`, and sends a key update only in answer to one. A TLS write is never repeated after a timeout. |
| Nonces are unique, and buffers overlap exactly or not at all. | `cipher.AEAD` | A nonce repeats for different content only if a corrupt block keeps its CRC-32C, a chance of 2⁻³². |
| Ed25519 signatures have one encoding, and bad input does not panic. | `ed25519.go` | Only a key of the wrong length panics, and loading checks that. |
| reedsolomon uses the given matrix. | `reedsolomon.go` | It ignores it above 256 shards, which `erasure` refuses. |
| `blake3.DeriveKey` fills 64 bytes from a constant context. | `api.go` | |

`os.Root` and TLS exporters are not used.

I expected the mismatches in fsync and the cryptography, which had none. The worst was in the configuration parser.
