# Runs of `ebd0a819` against `3fe0432` and the baseline

[docs/performance.md](../docs/performance.md) has the figures of all these runs. The seeds 9700000101 to 9700000103 were chosen in advance, and no run is left out.

## Method, and its mistakes

Each round ran five or six clusters on disjoint cores of an otherwise idle machine with 32, and on one disk: `small-irregular` on 6, `small` on 5, `surprise` on 6, `machine-failure` on 7, and each `overlap` on 4.
`overlap` started 190 s late, after the others' preloads. The load generator was that of `ebd0a819` throughout. The older versions' round preceded the new one's on each seed.

| Round | Withheld processor time, % | Idle, % | The generator's delay at p99.9 in `small`, ms | Reads of `overlap` with a local delay, % |
| --- | --- | --- | --- | --- |
| Old, first seed | 0.11 | 79 | 3.7 | 0.001 |
| New | 8.26 | 68 | 6.1 | 0.017 |
| Old, second seed | 2.78 | 75 | 6.7 | 0.014 |
| New | 0.06 | 80 | 2.5 | 0 |
| Old, third seed | 0.01 | 81 | 2.6 | 0.001 |
| New | 0.10 | 78 | 2.5 | 0 |

- The withheld time favors the old versions on the first seed, and the new one on the second. The shares of remote reads hardly depend on it.
- All three runs of `machine-failure` with `--binary` of `3fe0432` failed to start. With two nodes per region, the cluster's supervisor stores the setting `regional_addresses`, which that version refuses.
  I had tried the other workloads first, but not this one. I repeated the three side by side, with a generator from which I had removed that setting and its check.
- Later commits changed the link budget's headroom, and liveness traffic and placement under congestion. They were not timed on these workloads.

## Surprises

- `overlap` missed three targets on the second seed, on a quiet host, after six other seeds had met them all. Its p99 of 410 ms matches [earlier runs](conditional-commit.md#results) with other leaders, but I did not keep the placements.
- `small` sends 9% to 35% more bytes between regions than the baseline, and stores 0.07 to 0.16 more copies. Learners and caches are the likely cause.
- In `surprise`, the home teams' writes take 2.3 to 2.7 times as long as before, and the visitors' 1.4 to 1.5 times. Their region now holds a lease from its first second.
