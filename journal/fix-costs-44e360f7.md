# What the fixes after `44e360f7` cost together

`44e360f7` and `a7d4d358` ran alternately, three times each, on a machine with 32 cores (AMD EPYC). Each run started `sunkv dev --no-latency`, and then
`valkey-benchmark -c 64 -r 10000` on one shard, with 150,000 to 1,000,000 requests per command. The script was `return redis.call('incr', KEYS[1])`.

| Requests per second | `44e360f7` | `a7d4d358` |
| --- | --- | --- |
| `GET` | 60,121; 60,775; 45,899 | 58,309; 64,025; 39,364 |
| `SET` | 10,055; 15,366; 14,982 | 14,671; 15,912; 6,650 |
| Script | 11,051; 14,261; 4,291 | 13,760; 15,190; 10,217 |
| `RPUSH` | 12,679; 15,815; 12,101 | 15,517; 16,071; 10,410 |
| `LPOP` | 13,815; 16,110; 7,717 | 14,613; 14,081; 12,711 |

The host delayed the first run of `44e360f7` and the third run of both, so no median is outside the other commit's range. In the undisturbed runs, only `LPOP` was clearly slower, by 9% to 13%.
The benchmark's one thread probably limits `GET`. These runs cover no scenario, no latency between regions, and no later commit.
[Scripts in many shards](bugs/scripts/pipelined_scripts_fill_all_disks.md) are slower.
