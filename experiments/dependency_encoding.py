"""Model of the header bytes that each representation of dependencies needs.

Senders publish as Zipf-skewed Poisson processes, and send one batch in each interval in which
they have a message. All nodes deliver a batch at the end of its interval. Heights start where
they would be after a day. See journal/decisions/dependency-representation.md.
"""

import math
import random
from collections import Counter

INTERVAL_PER_NODE_S = 150e-6
INTERVAL_COUNT = 200
DAY_S = 86_400
DIGEST_BYTES = 32


def count_varint_bytes(value: int) -> int:
    return max(1, math.ceil(value.bit_length() / 7))


def measure_header(heights: list[int], parent_heights: list[int]) -> Counter[str]:
    size_bytes: Counter[str] = Counter()
    for node, (height, parent_height) in enumerate(zip(heights, parent_heights, strict=True)):
        node_bytes, height_bytes = count_varint_bytes(node), count_varint_bytes(height)
        size_bytes["fixed vector"] += 8
        size_bytes["varint vector"] += height_bytes
        if height > parent_height:
            size_bytes["delta"] += node_bytes + count_varint_bytes(height - parent_height)
            size_bytes["hash links"] += node_bytes + height_bytes + DIGEST_BYTES
    return size_bytes


def print_model(node_count: int, messages_per_s: int) -> None:
    generator = random.Random(1)
    interval_s = INTERVAL_PER_NODE_S * node_count
    weights = [1 / rank for rank in range(1, node_count + 1)]
    scale = messages_per_s * interval_s / sum(weights)
    probabilities = [1 - math.exp(-scale * weight) for weight in weights]
    heights = [int(probability * DAY_S / interval_s) for probability in probabilities]
    parent_heights = [heights] * node_count
    total_bytes: Counter[str] = Counter()
    batch_count = 0
    for _ in range(INTERVAL_COUNT):
        delivered = heights.copy()
        for node, probability in enumerate(probabilities):
            if generator.random() < probability:
                total_bytes += measure_header(heights, parent_heights[node])
                parent_heights[node] = heights
                delivered[node] += 1
                batch_count += 1
        heights = delivered

    duration_s = INTERVAL_COUNT * interval_s
    print(f"{node_count} nodes, {messages_per_s}/s, {batch_count / duration_s:.0f} batches/s")
    for name, size_bytes in total_bytes.items():
        megabytes_per_s = size_bytes / duration_s / 1e6
        print(f"  {name:14}{size_bytes / batch_count:8.0f} B/header{megabytes_per_s:8.2f} MB/s")


if __name__ == "__main__":
    for parameters in [(64, 500), (64, 50_000), (256, 50_000), (1000, 5000)]:
        print_model(*parameters)
