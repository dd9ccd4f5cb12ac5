"""Model the write amplification of append-only packs under the acks of BenchmarkChurn."""

import random

PACK_COUNT, PIECES_PER_PACK = 200, 256


def measure_amplification(fill_ratio: float) -> float:
    """Return bytes written per byte stored when the emptiest pack is compacted on demand."""
    generator = random.Random(1)
    live_counts: list[int] = []
    stored_count = written_count = 0
    while stored_count < 20 * PACK_COUNT * PIECES_PER_PACK:
        if sum(live_counts) >= fill_ratio * PACK_COUNT * PIECES_PER_PACK:
            live_counts = [sum(generator.random() >= 0.2 for _ in range(count)) for count in live_counts]
        copied_count = 0
        if len(live_counts) == PACK_COUNT:
            copied_count = min(live_counts)
            live_counts.remove(copied_count)
        live_counts.append(PIECES_PER_PACK)
        stored_count += PIECES_PER_PACK - copied_count
        written_count += PIECES_PER_PACK
    return written_count / stored_count


for ratio in (0.25, 0.5, 0.75, 0.9, 1.0):
    print(f"{ratio:.0%} full: {measure_amplification(ratio):.2f}")
