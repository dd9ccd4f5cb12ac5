"""Writes a realistic station output from real files: 45% JPEG, 45% seismic and 10% video by bytes.

Sizes are log-normal (median 10 MB, sigma 1.7, at least 1 MB). JPEG files above the size of one picture are
concatenations of pictures, like a tar archive or Motion JPEG. No source repeats within 3 MB, which exceeds
courier's 1 MiB chunk and the 2 MiB window of zstd level 3, and no 128 KiB block occurs twice.
"""

import argparse
import itertools
import random
from collections.abc import Collection
from pathlib import Path

MB = 10**6
MIB = 1 << 20
STAMP_INTERVAL_BYTES = 32 << 10
KIND_SHARES = {"jpeg": 0.45, "mseed": 0.225, "array": 0.225, "video": 0.10}
SOURCE_PATTERNS = {
    "jpeg": ["camera/*.jpg", "corpus/jpeg/*"],
    "mseed": ["corpus/mseed/*", "seismic/ref_unknown"],
    "array": ["corpus/seg/viking_small.segy", "corpus/das/*.tdms", "corpus/das/silixa*.h5"],
    "video": ["corpus/h264/*"],
}


def vary_source(kind: str, source: bytes, rng: random.Random) -> bytes | bytearray:
    """Returns a copy of source with the same statistics and other bytes."""
    if kind == "jpeg":
        comment = rng.randbytes(rng.randrange(16, 400)).hex().encode()
        return source[:2] + b"\xff\xfe" + (len(comment) + 2).to_bytes(2, "big") + comment + source[2:]
    if kind == "video":
        return source.translate(bytes(rng.sample(range(256), 256)))
    if kind == "mseed":
        copy = bytearray(source)
        for offset in range(0, len(copy), STAMP_INTERVAL_BYTES):
            copy[offset : offset + 6] = b"%06d" % rng.randrange(10**6)
        return copy
    start = rng.randrange((len(source) - MIB) // 8) * 8
    copy = bytearray(source[start : start + MIB])
    for offset in range(0, MIB, STAMP_INTERVAL_BYTES):
        copy[offset + rng.randrange(STAMP_INTERVAL_BYTES)] ^= 1
    return copy


def draw_lognormal(rng: random.Random, mean: int, sigma: float) -> int:
    return max(1, round(mean * rng.lognormvariate(-(sigma**2) / 2, sigma)))


def write_mix(
    data_directory: Path,
    output_directory: Path,
    total_mb: int,
    large_file_mb: int = 0,
    kinds: Collection[str] = KIND_SHARES,
    fixed_size_bytes: int = 0,
    seed: int = 1,
    size_sigma: float = 0,
) -> int:
    """Returns the number of files. large_file_mb adds one JPEG archive and one miniSEED file of that size."""
    rng, file_count = random.Random(seed), 0
    share_sum = sum(KIND_SHARES[kind] for kind in kinds)
    for kind in kinds:
        paths = sorted(path for pattern in SOURCE_PATTERNS[kind] for path in Path(data_directory).glob(pattern))
        if not paths:
            raise SystemExit(f"{data_directory} has no file that matches {SOURCE_PATTERNS[kind]}")
        sources = itertools.cycle([path.read_bytes() for path in paths])
        remaining_bytes = int(total_mb * MB * KIND_SHARES[kind] / share_sum)
        preset_sizes = [large_file_mb * MB] if large_file_mb and kind in ("jpeg", "mseed") else []
        while remaining_bytes > 0:
            size_bytes = fixed_size_bytes or min(total_mb * MB // 16, max(MB, int(rng.lognormvariate(0, 1.7) * 10 * MB)))
            if size_sigma:
                size_bytes = draw_lognormal(rng, size_bytes, size_sigma)
            size_bytes = min(remaining_bytes, preset_sizes.pop() if preset_sizes else size_bytes)
            path = Path(output_directory) / f"sensor-{file_count % 7}" / f"{rng.randrange(16**6):06x}-{file_count}.{kind}"
            path.parent.mkdir(parents=True, exist_ok=True)
            with path.open("wb") as output:
                while output.tell() < size_bytes:
                    part = vary_source(kind, next(sources), rng)
                    output.write(part[: size_bytes - output.tell()] if fixed_size_bytes else part)
                remaining_bytes -= output.tell()
            file_count += 1
    return file_count


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(total_mb=1000)
    parser.add_argument("--kinds", default=",".join(KIND_SHARES))
    parser.add_argument("--fixed-size-bytes", type=int, default=0, help="size of every generated file")
    parser.add_argument("--size-sigma", type=float, default=0, help="makes --fixed-size-bytes the mean of log-normal sizes")


def run_benchmark(args: argparse.Namespace) -> None:
    if not args.input_directory:
        raise SystemExit("mix requires --input-directory, which it creates")
    print(
        write_mix(
            args.data_directory,
            args.input_directory,
            args.total_mb,
            args.large_file_mb,
            args.kinds.split(","),
            args.fixed_size_bytes,
            args.seed,
            args.size_sigma,
        )
    )
