# What record sums, entry versions and the split packages cost together

Each write now updates a record sum and carries a version, and each command passes several new packages. `3fe0432` and `486da83` ran alternately,
four times each, on an otherwise idle machine with 32 cores (AMD EPYC):

```sh
sunkv dev --no-latency &
go run ./benchmarks/throughput -address 127.0.0.1:7000 -write-share 0 -duration 10s -seed 9151    # and then -write-share 1
```

| Operations per second | `3fe0432` | `486da83` |
| --- | --- | --- |
| `GET` | 408,443; 365,954; 349,749; 320,169 | 426,132; 383,836; 342,849; 346,379 |
| `SET` | 12,782; 17,517; 18,295; 18,861 | 15,185; 18,477; 18,518; 17,995 |

No request failed. Both medians are 2% higher, which is within the noise. The host delayed the processors by 1% to 11% of the time that they ran.
These runs cover neither large values nor deletions, where the sum costs most. [Record sums](record-sums.md) has that cost by itself.

## The main job

Three alternating runs of `small-irregular` with seed 480917 on 32 idle cores, none with a violation. The candidate precedes caches and conditional commits.

| | 3fe0432 | bf0e222 |
| --- | --- | --- |
| Slow arrival reads, % | 0.676, 0.695, 0.670 | 0.677, 0.690, 0.680 |
| Link bytes, MB | 480.0, 480.4, 479.5 | 484.9, 483.5, 483.4 |
| Multi-region write ratio | 1.61 | 1.60 |
