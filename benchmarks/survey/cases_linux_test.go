package survey_test

// family is a set of commands that run in order on one shard, after the fill commands. See expandTemplate for their syntax.
type family struct {
	name           string
	fill, commands []string
}

// To survey another command, add its template here. A prefix of comparisonRules relaxes the check of its replies.
var families = []family{
	{"string", []string{"MSET [ @s$j v$j ]"}, []string{
		"SET @value $value", "GET @value", "STRLEN @value", "GETRANGE @value 3 9", "SETRANGE @value 5 x$i", "APPEND @value x", "INCR @count",
		"MGET [ @s$r ]", "MSET [ @s$r w$i ]",
	}},
	{"key", []string{"MSET [ @s$j v$j ]", "HSET @h0 [ f$j v$j ]"}, []string{
		"EXISTS [ @s$r ]", "TYPE @s$r", "EXPIREAT @s$r 4000000000", "EXPIRETIME @s$r", "PERSIST @s$r", "type: SCAN 0 MATCH @* COUNT 100",
		"type: MEMORY USAGE @h0", "RENAME @h0 @h1 ; RENAME @h1 @h0", "DEL [ @s$r ]",
	}},
	{"hash", []string{"HSET @h [ f$j v$j ]"}, []string{
		"HGET @h f$r", "HMGET @h [ f$r ]", "HLEN @h", "pairs: HGETALL @h", "sorted: HKEYS @h", "type: HSCAN @h 0 COUNT 100", "HSET @h f$r w$i", "HSET @h [ f$r w$i ]",
		"HINCRBY @h count 1", "HEXPIREAT @h 4000000000 FIELDS 1 f$r", "HDEL @h f$r",
	}},
	{"list", []string{"RPUSH @l [ v$j ]"}, []string{
		"LLEN @l", "LINDEX @l $r", "LRANGE @l 0 9", "LRANGE @l 0 -1", "LPOS @l v$r", "LPUSH @l w$i", "LMOVE @l @l LEFT RIGHT",
		"LINSERT @l BEFORE v$r x$i", "LREM @l 1 x$i", "LSET @l $r w$i", "RPUSH @l [ w$j ]", "LTRIM @l 1 -1", "LPOP @l",
	}},
	{"set", []string{"SADD @a [ m$j ]", "SADD @b [ m$r ]", "SADD @few m1 m2 m3"}, []string{
		"SISMEMBER @a m$r", "SMISMEMBER @a [ m$r ]", "sorted: SMEMBERS @a", "type: SRANDMEMBER @a", "sorted: SINTER @a @few", "SINTERCARD 2 @a @b",
		"sorted: SDIFF @a @b", "sorted: SUNION @a @b", "SUNIONSTORE @c @a @b", "SADD @a n$i", "SREM @a n$i", "SADD @a [ n$i-$j ]", "type: SPOP @a",
	}},
	{"sorted_set", []string{"ZADD @z [ $j m$j ]", "ZADD @y [ $j m$r ]"}, []string{
		"ZSCORE @z m$r", "ZRANK @z m$r", "ZCOUNT @z $r +inf", "ZREVRANGE @z 0 9", "ZRANGE @z 0 -1", "ZRANGEBYSCORE @z -inf +inf LIMIT $r 10",
		"ZINTER 2 @z @y", "ZUNIONSTORE @u 2 @z @y", "ZINCRBY @z 7 m$r", "ZADD @z [ $r n$i-$j ]", "ZPOPMIN @z", "ZREM @z m$r", "ZREMRANGEBYRANK @z 1 2",
	}},
	{"stream", []string{"XADD @x 1-$k body v$k"}, []string{
		"XLEN @x", "XREVRANGE @x + - COUNT 10", "XRANGE @x 1-$r + COUNT 10", "XRANGE @x - +", "XREAD COUNT 10 STREAMS @x 1-$r", "XADD @x 2-$i body text",
		"XADD @x MAXLEN $n 3-$i body text", "XDEL @x 1-$r", "XADD @x 4-$i body $value",
	}},
	{"transaction", []string{"HSET @h [ f$j v$j ]"}, []string{
		"MULTI ; HGET @h f$r ; HLEN @h ; EXEC", "MULTI ; HSET @h f$r w$i ; INCR @count ; RPUSH @l $i ; EXEC",
	}},
	{"publish", nil, []string{"PUBLISH @channel $value"}},
	{"script", []string{"SET @count 0", "HSET @h [ f$j v$j ]"}, []string{
		"EVAL $get 1 @count", "EVAL $counter 1 @count", "EVAL $limiter 1 @limit", "EVAL $fields 1 @h $batch", "EVAL $json 1 @h $batch", "EVAL $loop 1 @h $n", "EVAL $text 1 @h $batch",
	}},
}

var scriptSources = map[string]string{
	"$get":     "return redis.call('get', KEYS[1])",
	"$counter": "local n = tonumber(redis.call('get', KEYS[1]) or 0) + 1 redis.call('set', KEYS[1], n) return n",
	"$limiter": "redis.call('set', KEYS[1], 0, 'ex', 600, 'nx') local n = redis.call('incrby', KEYS[1], 1) return {n, redis.call('pttl', KEYS[1]) > 0 and 1 or 0}",
	"$fields":  "local n = 0 for i = 0, ARGV[1] - 1 do n = n + #redis.call('hget', KEYS[1], 'f' .. i) end return n",
	"$json":    "local t = {} for i = 1, tonumber(ARGV[1]) do t[i] = {id = i, name = 'user' .. i} end return #cjson.decode(cjson.encode(t))",
	"$loop":    "local t, s = {}, 0 for i = 1, tonumber(ARGV[1]) do t[#t+1] = i % 7 end for _, v in ipairs(t) do s = s + v end return s",
	"$text":    "local t = {} for i = 1, tonumber(ARGV[1]) do t[i] = string.format('%d:%s', i * 7919 % 1000, 'x') end table.sort(t) return (table.concat(t, ','):gsub('%d+', '#'))",
}
