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

## With the message budget and the later fixes

The same method at `fa3d2aea`, on an idle machine of that kind, with 60,000 requests per command and 250,000 for `GET`.

| Requests per second | `44e360f7` | `fa3d2aea` |
| --- | --- | --- |
| `GET` | 63,841; 58,480; 63,549 | 63,147; 61,470; 64,666 |
| `SET` | 14,918; 15,023; 15,819 | 15,000; 14,599; 15,377 |
| Script | 14,409; 14,808; 14,688 | 14,164; 14,591; 14,760 |
| `RPUSH` | 15,654; 15,711; 14,885 | 15,588; 15,345; 15,814 |
| `LPOP` | 15,167; 14,684; 14,866 | 14,038; 13,310; 15,117 |

Only the median of `LPOP` is outside the earlier range, and 6% lower. These runs cover no scenario either.
