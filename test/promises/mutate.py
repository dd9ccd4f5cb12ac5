#!/usr/bin/env python3
"""Shows that the tests can fail: removes one safeguard at a time, and requires a test to notice.

The source tree is not changed; the Go compiler reads each mutation from an overlay.
The result means something only if the tests pass without a mutation.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Mutation:
    """Replaces `original`, which must occur in exactly one file of internal/`package`.

    `detector` must then fail. It is PACKAGE.TestName, or a pattern for the rules. The real processes must violate one
    of those, or the simulation if `features` lists what its random trials need or `scenario` names a scripted one.
    """

    package: str
    original: str
    replacement: str
    detector: str
    features: str = ""
    scenario: str = ""

    def is_simulated(self) -> bool:
        return bool(self.features or self.scenario)

    def get_unit_test(self) -> tuple[str, str] | None:
        match = re.fullmatch(r"([\w/]+)\.(Test\w+)", self.detector)
        return (match[1], match[2]) if match else None


MUTATIONS = {
    "acceptance-fsync": Mutation("station/spool", "err = w.file.Sync()", "err = nil", "station/store.TestFaultsDuringAcceptanceAndAcks"),
    "piece-fsync": Mutation(
        "relay/pack", "pack.file.Sync()", "func() error { _ = pack; return nil }()", "relay/store.TestFaultsLoseNoConfirmedPiece"),
    "delivery-fsync": Mutation(
        "base/store/staging", "return sync(file)", "_ = file; return nil", "base/store.TestFaultAtEveryOperationDeliversExactlyOnce"),
    "read-back": Mutation(
        "base/store/tree", "err == nil && !hasExpectedHash", "false",
        "base/store.TestWriteThatOnlyThePageCacheHoldsIsNotDelivered"),
    "checkpoint-check": Mutation(
        "format/manifest", "range c.segments[:last]", "range c.segments[:0]",
        "format/manifest.TestHashCheckAcceptsExactlyTheContentWithTheSHA256"),
    "epoch-change": Mutation(
        "station/store", "fleet.GenerateEpoch()", "fleet.Epoch(1)", "station/store.TestOldAckCoversNoFileOfARestoredStation"),
    "repeated-send": Mutation(
        "station/store", "s.compareWithLatest(a); isDuplicate ||", "s.compareWithLatest(a); isDuplicate && false ||", "P1 a repeated send"),
    "duplicate-check": Mutation(
        "base/store/placement", "recorded.ContentKey() == candidate.ContentKey() &&", "false &&", "P2 a file is delivered once"),
    "restored-base": Mutation("base/store/restore.go", "s.options.Restore.IsHeld(id)", "false", "base.TestImportedFileWaitsForTheAckThatALateRelayHas"),
    "early-ack": Mutation(
        "base/store/deliver.go", "s.options.Observer.MarkDelivered(custody.NewIDSet(ids...))",
        "for _, id := range ids { next := id; next.Sequence++; s.options.Observer.MarkDelivered(custody.NewIDSet(id, next)) }", "P2 an ack follows"),
    "group-early-ack": Mutation(
        "base/group/replica.go", "r.node.Advance(ready)",
        "for _, e := range ready.Entries { if r.isLeading() && !isMemberChange(e) && len(e.Data) > 0 { "
        "r.output.Commands = append(r.output.Commands, Command{e.GetIndex(), e.Data}) } }; r.node.Advance(ready)", "P2|P3|a node serves", features="base-group"),
    "group-empty-voter": Mutation(
        "base/group/rejoin.go", "case isLate && !state.IsStale:", "case isLate || state.IsStale:", "P2|P3|a node serves", scenario="EmptyMemberElectsNobody"),
    "hook-destination": Mutation(
        "base/store/upload", "notification.IsMissing = source,", "notification.IsMissing = source[:0] + r.layout.GetOutputPath(entry).String(),", "P2 the hook's file"),
    "hook-order": Mutation("base/store/upload", "if n.IsCurrent {", "if true {", "P3 the hook gets"),
    "loss-tolerance": Mutation("scheduler", "holders, int(header.LossTolerance))", "holders, 0)", "P3 protected meets"),
    "false-protection": Mutation(
        "scheduler/protection.go", "return search.survivesLosses(", "return len(holders) > 0 || search.survivesLosses(", "P3 a protected file survives"),
    "ignored-request": Mutation("station", "s.resendResults.Load(id); isAttempted", "s.resendResults.Load(id); true || isAttempted", "P3 a requested file"),
    "removal-of-open-file": Mutation(
        "storage/vfs/lease_linux.go", "unix.FcntlInt(", "func(uintptr, int, int) (int, error) { return unix.F_RDLCK, nil }(", "P4 remove_when"),
    "removal-before-delivery": Mutation(
        "station/watch", "w.options.RemoveWhen == config.RemoveWhenAccepted && !version", "w.removesFiles() && !version", "P4 remove_when"),
    "size-and-time-as-identity": Mutation(
        "station/watch", "\tfields := wire.AppendSize(", "\tstamp.Inode, stamp.ChangeTime = 0, stamp.ModTime; fields := wire.AppendSize(",
        "P3 an accepted file|P5 the newest"),
    "version-order": Mutation("base/store/placement", "return x != y && cmp.Or(", "return x.Epoch == y.Epoch || cmp.Or(", "P5 no older version"),
    "run-order": Mutation(
        "base/store/placement", "cmp.Compare(a.Version, b.Version)) > 0", "cmp.Compare(a.Version, b.Version)) < 0", "P5 "),
    "reverted-version": Mutation(
        "base/store/placement", "\tdefault:\n\t\treturn TakePath", "\tdefault:\n\t\treturn in.dropIfDelivered(TakePath)", "P5 the newest"),
    "growing-path": Mutation(
        "base/store/tree", "filepath.Join(GrowingDirectoryName, entry.StationName, entry.Path)",
        'filepath.Join(GrowingDirectoryName, entry.StationName, entry.Path[:len(entry.Path)-1]+"0")', "P2 growing/"),
    "push-state-in-store": Mutation("push", 'StateFileName = "push.state"', 'StateFileName = "store/push.state"', "a push is applied"),
    "skipped-push": Mutation("push", "s.state.get().isSuperseded(entry.Path, install.origin)", "len(entry.Path)%2 == 1", "a push reaches"),
    "wait-while-behind": Mutation("station", "!isMet || s.Node.IsCatchingUp()", "!isMet", "wait --until delivered"),
    "relay-ignores-acks": Mutation("node", "if needsRemoval {", 'if needsRemoval && n.Identity.Role.String() != "relay" {', "a done contact"),
    "status-count": Mutation(
        "station", "status.ExpiredFiles = statistics.Expired.FileCount", "status.DeliveredFiles += statistics.Expired.FileCount", "status agrees"),
    "verify-without-hash": Mutation("base/store/delivery", "if err == nil && digest != expectedDigest {", "if false {", "verify agrees"),

    # Only the simulation loses power.
    "simulated-spool-fsync": Mutation("station/spool", "err = w.file.Sync()", "err = nil", "P4 the station|P3 an accepted", "crash"),
    "simulated-spool-name-fsync": Mutation(
        "station/spool", "w.fileSystem.SyncDirectory(", "func(string) error { return nil }(", "P4 the station|P3 an accepted", "crash"),
    "simulated-piece-fsync": Mutation(
        "relay/pack", "pack.file.Sync()", "func() error { _ = pack; return nil }()", "P4 a node keeps its pieces", "crash"),
    "simulated-delivery-fsync": Mutation("base/store/staging", "return sync(file)", "_ = file; return nil", "P2 ", "crash"),
    "simulated-basis-fsync": Mutation("base/store/basis/apply.go", "content.Sync()", "error(nil)", "P4 the base keeps|P2 growing/", "crash,growth"),
    "simulated-log-fsync": Mutation("storage/recordlog", "err := l.file.Sync();", "err := error(nil);", "P[234] ", "crash,moving-hook"),

    # Each of these reverts the fix of a loss or a stall of deltas.
    "abandoned-bytes-dropped": Mutation(
        "base/store", "!state.IsShared && t.isKeptElsewhere(c, file)", "!state.IsShared", "P4 the base keeps", "growth,station-death"),
    "unusable-delta-unreported": Mutation(
        "base/store", "ids = append(ids, manifest.MarkUnusable(file.ID))", "", "P3 an accepted", "growth,large-files,base-restore,moving-hook"),
    "replaced-delta-stays-on-relays": Mutation(
        "station", "slices.Concat(review.Expired, ", "slices.Concat(", "P3 ac",
        "growth,large-files,base-restore,moving-hook,small-relay"),
    "late-increment-wakes-nothing": Mutation(
        "base/store", "if file.err = s.checkHold(file); file.err != nil {",
        "if file.err == errAwaitsPrevious { return } else if file.err = s.checkHold(file); file.err != nil {", "a node serves.*not delivered",
        scenario="IncrementArrivesAWeekAfterItsVersion"),
    "held-files-not-evicted": Mutation(
        "base/store", "(file.state <= stateHeld ||", "(file.state < stateHeld ||", "a node serves", scenario="HeldFilesFillARestoredBase"),
    "increments-not-protected": Mutation(
        "station/pending.go", "\tif p.Previous != nil {", "\tif file.HasReference = false; false {", "P3 a protected file",
        scenario="VersionSpreadsWithoutItsIncrement"),
    "increments-not-expedited": Mutation(
        "station", "selected.Contains(id); p = p.Previous {", "selected.Contains(id); p = nil {", "expedite and expire", scenario="GrownFileIsExpedited"),
    "increments-not-expired": Mutation(
        "station/store/review.go", "s.listIncrements(src.secret.Delta.Previous)", "s.listIncrements(src.secret.Delta.Previous)[:0]", "expedite and expire",
        scenario="GrownFileIsExpired"),
    "lost-increment-stays-pending": Mutation(
        "base", "marks = append(marks, manifest.MarkUnusable(file.ID))", "", "a node serves.*still awaits", scenario="AnnouncedIncrementIsLostWithTheStore"),
    "full-station-replaces-nothing": Mutation(
        "station/store", "s.disk.GetReserveBytes(), s.mayExceedQuotaBeside(s.reservedBytes-ownBytes)", "s.disk.GetReserveBytes(), ownBytes < 0", "P3 an accepted",
        scenario="UnusableDeltasFillTheStation"),
    "checksum-selects-the-basis": Mutation(
        "base/store", "!errors.Is(err, errUnusable) && !errors.Is(err, tree.ErrReadBack) &&", "!errors.Is(err, errUnusable) &&", "P3 an accepted",
        scenario="BasisHasOtherContentWithTheSameChecksum"),
    "freed-parity-stays-reported": Mutation(
        "base/store", "if !file.reported.Subtract(file.FindCompletePieces(staging.BlockWritten)).IsEmpty() {", "if false {", "P3 an accepted",
        scenario="DiskFillsAfterDecodingInPlace"),
    "parts-without-limit": Mutation(
        "station/store", "< maxPromptIncrements", "< 20*maxPromptIncrements", "growing files make few parts", scenario="RelayParkedAtGrowingFiles"),
    "spool-not-healed": Mutation("station/spool", "case len(failed) == 0:", "case true: damaged = append(damaged, failed...)", "P4 the station keeps", "growth,large-files,bit-rot"),
    "torn-snapshot": Mutation(
        "station/store/ingest", "|| maphash.Bytes(f.seed, data[start:end]) != f.hashes[index]", "", "station/store.TestChangingFileIsAcceptedAsItWasAtOneTime"),
    "correction-missed": Mutation(
        "station/store/blockdiff", "|| c.digest.Sum64() != c.old.Blocks[", "|| c.blockStart < headBytes && c.digest.Sum64() != c.old.Blocks[",
        "P2 growing/|P3 an accepted", "growth,rewrite,large-files,station-death"),

    # And these the fixes for restored nodes.
    "restored-base-drops-revert": Mutation(
        "base/store/placement", "in.repeatsLatest() && in.isLatestCurrent()", "in.repeatsLatest()", "base/store/placement.TestRestoreRuleKeepsThePromises"),
    "restored-base-imports-no-owner": Mutation(
        "base/store/delivery", "row.Outcome = history.Delivered\n", "row.Outcome = history.Late\n", "P5 |P2 a file is delivered once|P3 ", "base-restore,link-fault"),
    "restored-base-ignores-open-rows": Mutation("base/store/placement", "case in.isUncertain():", "case false:", "base/store/placement.TestRestoreRuleKeepsThePromises"),
    "lost-id-keeps-its-position": Mutation(
        "station/store", "case src.secret.Version >= a.latest.Version:", "case true:", "P5 the newest", scenario="RevertToALostVersion"),
    "restored-base-skips-hook": Mutation(
        "base/store/placement", "AdoptOccupant: history.Delivered", "AdoptOccupant: history.Duplicate", "P3 the hook gets", "base-restore,hook-failure"),
    "restore-unnoticed": Mutation("storage/statefile", "identity.matchesEncoding(body)", "true || identity.matchesEncoding(body)", "P2 a file is delivered once|P5 ", "base-restore,uplink"),
    "restore-needs-birth-time": Mutation(
        "storage/statefile", "cmp.Or(i.birthNanoseconds, i.handleHash)", "cmp.Or(i.birthNanoseconds)",
        "storage/statefile.TestReusedInodeIsACopyWithoutBirthTimes"),
    "outage-makes-a-version-unfinished": Mutation(
        "station/watch", "case exceedsMaxDelay && tracked.phase == phaseWaiting:", "case exceedsMaxDelay:",
        "station/watch.TestFileFinishedDuringAnOutageIsAcceptedOnce"),
    "pushes-ordered-by-number": Mutation(
        "push", "if o.Timestamp == 0 ||", "if true ||", "the newest push", scenario="RestoredBaseReusesPushNumbers"),
    "push-not-replayed": Mutation("push", "replayed = append(replayed, lacked)", "", "the newest push", "push,station-loss,relay-loss"),

    # And these the safeguards for the second copy and for the desired state.
    "no-kept-copy": Mutation("station/store", "c.versions = append(c.versions, src)", "if true { continue }", "P4 an unarchived file", "base-disk-loss"),
    "kept-copy-dropped-with-space": Mutation(
        "station/store", "s.quotaExemptBytes - s.options.QuotaBytes\n", "s.quotaExemptBytes\n", "P4 the station keeps", "hook-failure"),
    "missing-file-archived": Mutation(
        "base/store/upload", "recordResult(entry, !notification.IsMissing)", "recordResult(entry, true)", "P4 an unarchived file",
        scenario="RecoverFetchesASupersededVersion"),
    "restored-base-uploads-at-once": Mutation(
        "base/store/delivery", "in.MustHookWait(), err", "false && in.WasRestored, err", "P5 |P3 the hook gets",
        "base-restore,hook-failure,moving-hook"),
    "lost-resend-stays-unarchived": Mutation("base/outlook.go", "s.archiveResentFiles()", "", "a node serves", scenario="SecondDiskLossTakesTheResends"),
    "lost-resend-unreported": Mutation(
        "station/catalogue.go", "failed.Contains(id)", "false && failed.Contains(id)", "station.TestOriginalIsUnavailableIfItsResendCannotBeRepeated"),
    "hook-reported-once": Mutation("base/store/maintain.go", "s.notifier.ReportHook()", "", "a missing hook", scenario="ReplacedBaseReportsThatItHasNoHook"),
    "default-settings-reported": Mutation(
        "push/readback.go", "config.FormatChanges(s.core.Config)", "config.FormatChanges(config.Default())", "the base shows", "push"),
    "enrollment-pushes-ignored": Mutation(
        "push/initial.go", "index < len(s.initial) &&", "false &&", "a replaced relay", "push,new-relay"),
    "relay-drops-bundles": Mutation(
        "relay/store", "range iterateCandidates() {\n\t\tif s.index.files[id] != nil && isSettled(id) {",
        "range s.index.files { if isSettled(id) || id.IsBundle() {", "P4 a node keeps its pieces", "bundles"),
    "ack-before-group-commit": Mutation(
        "base/group", "isRefused = r.node.Propose(p.command) != nil",
        "r.output.Commands = append(r.output.Commands, Command{r.log.GetEnd().Index + 1, p.command}); isRefused = r.node.Propose(p.command) != nil",
        "base/group.TestPromisesHoldInRandomHistories"),
    "content-on-a-majority": Mutation(
        "base/group", "len(p.description) > 0 && !isMajority(", "false && !isMajority(", "base/group.TestPromisesHoldInRandomHistories"),
    "empty-member-votes": Mutation("base/group", "r.rejoin.floor = floor", "_ = floor", "base/group.TestPromisesHoldInRandomHistories"),
    "image-trusted": Mutation(
        "base/group", "case isLate && !state.IsStale:", "case !state.IsStale:", "base/group.TestMemberWithoutItsWritesElectsNobody"),
}
# The simulation tries this many seeds for a mutant, in batches.
SEED_COUNT, BATCH_SEED_COUNT = 1000, 25


def write_overlay(mutation: Mutation, directory: Path) -> Path:
    """Writes the mutated file and an overlay for `go build -overlay` to directory, and returns the overlay."""
    location = ROOT / "internal" / mutation.package
    sources = [location] if location.is_file() else [path for path in location.glob("*.go") if not path.name.endswith("_test.go")]
    matches = [path for path in sources if mutation.original in path.read_text()]
    if len(matches) != 1:
        raise SystemExit(f"{mutation.original!r} occurs in {len(matches)} files of {mutation.package}, expected one")
    mutated_path, overlay_path = directory / matches[0].name, directory / "overlay.json"
    mutated_path.write_text(matches[0].read_text().replace(mutation.original, mutation.replacement))
    replacements = {str(matches[0]): str(mutated_path)}
    if mutation.is_simulated():
        run_go("run", "./test/simulation/overlay", directory)
        replacements |= json.loads(overlay_path.read_text())["Replace"]
    overlay_path.write_text(json.dumps({"Replace": replacements}))
    return overlay_path


def run_go(*arguments: str | Path) -> None:
    subprocess.run(["go", *arguments], cwd=ROOT, check=True)


def build_mutant(name: str, binary_directory: Path) -> None:
    """Builds the unit test's binary, the simulation or courier, with the mutation."""
    mutation = MUTATIONS[name]
    with tempfile.TemporaryDirectory() as directory:
        flags = [f"-overlay={write_overlay(mutation, Path(directory))}", "-ldflags=-s -w", "-o", binary_directory / name]
        if unit_test := mutation.get_unit_test():
            run_go("test", "-c", "-vet=off", *flags, f"./internal/{unit_test[0]}")
        elif mutation.is_simulated():
            run_go("test", "-c", "-vet=off", "-tags=seeded", *flags, "./test/simulation")
        else:
            run_go("build", *flags, "./cmd/courier")


def run_mutant(name: str, binary_directory: Path) -> bool:
    """Prints the detector's first message, and returns whether there was one."""
    mutation = MUTATIONS[name]
    binary, pattern = binary_directory / name, rf"\.go:\d+: ((?:seed \d+: )?(?:{mutation.detector}).*)"
    if unit_test := mutation.get_unit_test():
        commands, pattern = [[binary, f"-test.run=^{unit_test[1]}$"]], r"--- FAIL: .*\n\s+\w+\.go:\d+: (.*)"
    elif mutation.scenario:
        commands = [[binary, f"-test.run=^TestScenario{mutation.scenario}$", "-test.timeout=2m", "-trace-failures=false"]]
    elif mutation.features:
        flags = ["-test.run=KeepsPromises", "-test.timeout=2m", "-trace-failures=false", f"-enable={mutation.features}"]
        commands = [[binary, *flags, f"-seed={seed}", f"-trials={BATCH_SEED_COUNT}"] for seed in range(0, SEED_COUNT, BATCH_SEED_COUNT)]
    else:
        commands = [[binary_directory / "promises.test", "-test.run=UnderFaults"]]
    for command in commands:
        with tempfile.TemporaryDirectory() as directory:  # A failed trial keeps its files there.
            environment = dict(os.environ, TMPDIR=directory, COURIER_TEST_BINARY=str(binary))
            result = subprocess.run(command, env=environment, capture_output=True, text=True, errors="replace", check=False)
        (binary_directory / f"{name}.txt").write_text(result.stdout + result.stderr)
        if failure := re.search(pattern, result.stdout):
            print(f"{name}: {failure[1][:200]}", flush=True)
            return True
    print(f"{name}: NOT DETECTED (exit code {result.returncode})", flush=True)
    return False


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("steps", nargs="+", choices=["build", "run"], help="run needs only the binaries, so it can use another machine")
    parser.add_argument("--only", action="append", choices=list(MUTATIONS), help="use this mutation (repeatable)")
    parser.add_argument("--jobs", type=int, default=1, help="mutants to run at once")
    parser.add_argument("--binary-directory", type=Path, default=ROOT / "bin/mutants", help="also receives each test's output")
    arguments = parser.parse_args()
    names, binary_directory = arguments.only or list(MUTATIONS), arguments.binary_directory.resolve()
    if "build" in arguments.steps:
        run_go("test", "-c", "-o", binary_directory / "promises.test", "./test/promises")
        for name in names:
            build_mutant(name, binary_directory)
    if "run" in arguments.steps:
        with ThreadPoolExecutor(arguments.jobs) as executor:
            return int(not all(list(executor.map(lambda name: run_mutant(name, binary_directory), names))))
    return 0


if __name__ == "__main__":
    sys.exit(main())
