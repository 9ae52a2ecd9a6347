# What the fixes after `50749f6` cost together

`50749f6` and `6172743` ran alternately, three times each, on an idle machine with 32 cores (AMD EPYC):

```sh
sunkv dev --no-latency &
go run ./benchmarks/throughput -address 127.0.0.1:7000 -write-share 0 -duration 8s    # and then -write-share 1
```

| Operations per second | `50749f6` | `6172743` |
| --- | --- | --- |
| `GET` | 426,569; 409,621; 410,887 | 391,107; 419,692; 425,880 |
| `SET` | 13,343; 16,338; 17,428 | 15,804; 17,212; 18,898 |

No request failed, and both medians lie within the earlier range. These runs do not cover moves, costly commands or publish and subscribe, where most of the fixes' costs are.
`small-irregular` has not been compared.
