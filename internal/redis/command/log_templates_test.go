package command

// A template is a sequence of words. "|" separates alternatives, in which "," separates words. "N*text" repeats text N times.
// A lowercase word that recordedPlaceholders has is replaced by the template there, and "_" is no word.
var recordedPlaceholders = map[string]string{
	"name": "a|b|c|d|e|RARE", "number": "0|1|2|3|5|9|-1|1.5", "index": "0|0|1|2|7|40|70|300|-1|-1|-2|-90", "count": "1|1|2|5|80|0|-1",
	"value": "v|v|7|7|RARE|RARE|SIZED|SIZED|LONG", "ms": "-1|5|40|400|100000|100000", "seconds": "1|1|100|-1",
	"unixms": "5|1800000000400|1900000000000", "unix": "5|1800000001|1900000000", "condition": "_|_|NX|XX|GT|LT",
	"expiry": "PX,ms|PX,ms|EX,seconds|PXAT,unixms|EXAT,unix", "id": "0|1|3|5|7-1|9|11|40|300|1800000000100", "bound": "-|+|id|(5", "limit": "_|COUNT,count",
	"score": "number|index|RARE|inf|-inf|1e300", "range": "-inf,+inf|number,index|(1,(300|+inf,-inf", "names": "-,+|[a,(d|(100,[5|+,-", "end": "LEFT|RIGHT",
	"fields": "FIELDS,1,name|FIELDS,2,name,name|FIELDS,40,40*RARE", "group": "g|g|g|f", "consumer": "p|q|r", "pattern": "_|MATCH,*1*|MATCH,[a-c]|MATCH,?",
	"algebra": "_|WEIGHTS,2,-0.5|AGGREGATE,MIN|AGGREGATE,MAX", "trim": "MAXLEN,count|MAXLEN,~,count|MINID,id|MINID,~,id,LIMIT,count",

	"key": "k|l|h|x|s|t|z|m|n", "text": "k|k|k|l|l|h", "hash": "h|h|h|h|h|k", "stream": "x|x|x|x|x|w|k", "set": "s|s|s|t|t|h",
	"zset": "z|z|z|z|y|s", "list": "m|m|m|m|n|n|k",
}

// recordedKeyTemplates are drawn in every shard.
var recordedKeyTemplates = []string{
	"DEL|UNLINK|EXISTS|WATCH key _|key", "PERSIST|TTL|PTTL|EXPIRETIME|PEXPIRETIME|TYPE key", "RENAME|RENAMENX key key", "PEXPIRE key ms condition",
	"EXPIRE key seconds condition", "PEXPIREAT key unixms", "EXPIREAT key unix", "SCAN 0 SHARD default pattern limit _|TYPE,hash", "TIME",
	"DBSIZE SHARD default", "MEMORY USAGE key _|SAMPLES,count",
}

// recordedTypeTemplates has the commands of each data type. A shard concentrates on one, so that its collections grow.
var recordedTypeTemplates = [][]string{
	{
		"SET text value", "SET text value NX|XX|GET|KEEPTTL|expiry|IFEQ,value", "APPEND|GETSET|SETNX|DELIFEQ text value", "GET|GETDEL|STRLEN|INCR|DECR text",
		"INCRBY|DECRBY|INCRBYFLOAT text number", "SETRANGE text index value", "GETRANGE text index index", "GETEX text _|PERSIST|expiry",
		"MSET|MSETNX text value text value", "MGET text text", "SETEX text seconds value", "PSETEX text ms value",
	},
	{
		"HSET|HMSET hash name value name value", "HSET hash 60*RARE", "HSETNX|HINCRBY|HINCRBYFLOAT hash name number", "HDEL|HMGET hash name name|30*RARE",
		"HGETALL|HLEN|HKEYS|HVALS hash", "HGET|HEXISTS|HSTRLEN hash name", "HSCAN hash 0 pattern limit _|NOVALUES", "HPEXPIRE hash ms condition fields",
		"HEXPIRE hash seconds fields", "HEXPIREAT hash unix fields", "HPEXPIREAT hash unixms fields", "HGETEX hash _|PERSIST|expiry fields",
		"HSETEX hash _|FNX|FXX _|KEEPTTL|expiry FIELDS 1,name,value|40,80*RARE", "HTTL|HPTTL|HEXPIRETIME|HPEXPIRETIME|HPERSIST|HGETDEL hash fields",
	},
	{
		"XADD stream *|*|id|9-* f value", "XADD stream * f value", "XADD stream _|NOMKSTREAM trim * f v", "XTRIM stream trim", "XDEL stream id id", "XLEN stream",
		"XRANGE stream -|bound +|bound limit", "XREVRANGE stream +|bound -|bound limit", "XREAD limit _|BLOCK,5 STREAMS stream id|$|+|0@0|$@1",
		"XINFO STREAM stream _|FULL", "XSETID stream id|1800000009000 _|ENTRIESADDED,300|MAXDELETEDID,id",
	},
	{
		"XADD stream NEXT f value", "XADD stream NEXT f v", "XADD stream NEXT f v", "XGROUP CREATE stream group 0|$ MKSTREAM _|ENTRIESREAD,1",
		"XGROUP SETID stream group id|$ _|ENTRIESREAD,index", "XGROUP CREATECONSUMER|DELCONSUMER stream group consumer", "XGROUP DESTROY stream f",
		"XREADGROUP GROUP group consumer limit _|_|NOACK|BLOCK,5 STREAMS stream >", "XREADGROUP GROUP group consumer limit STREAMS stream,>|stream,id|x,w,>,0",
		"XACK stream group id id id", "XPENDING stream group _|-,+,count|IDLE,5,-,+,count,consumer", "XINFO GROUPS,stream|CONSUMERS,stream,group|STREAM,stream,FULL",
		"XCLAIM stream group consumer 0|5|9000 id id _|JUSTID|FORCE|IDLE,50|TIME,5|RETRYCOUNT,3|LASTID,id", "XAUTOCLAIM stream group consumer 0|5|9000 id limit _|JUSTID",
		"XDEL stream id", "XTRIM stream MINID id",
	},
	{
		"SADD|SADD|SREM set name value|50*RARE", "SMOVE set set name", "SPOP|SRANDMEMBER set _|count", "SMEMBERS|SCARD set", "SISMEMBER set name",
		"SMISMEMBER set name name", "SSCAN set 0 pattern limit", "SUNIONSTORE|SINTERSTORE|SDIFFSTORE set set set", "SUNION|SINTER|SDIFF set set",
		"SINTERCARD 2 set set _|LIMIT,count",
	},
	{
		"ZADD zset _|GT|LT|CH|NX|XX|INCR score name|SIZED", "ZADD zset 100*RARE", "ZADD zset 4*7,LONG", "ZADD|ZINCRBY zset number LONG", "ZADD zset 30*7,RARE", "ZINCRBY zset score name", "ZREM|ZMSCORE zset name|30*RARE",
		"ZCARD zset", "ZSCORE zset name", "ZRANK|ZREVRANK zset name _|WITHSCORE", "ZSCAN zset 0 pattern limit", "ZPOPMIN|ZPOPMAX zset _|count",
		"ZRANGE|ZREVRANGE zset index index _|WITHSCORES", "ZRANGE zset range,BYSCORE|names,BYLEX _|REV _|LIMIT,1,count", "ZREMRANGEBYRANK zset index index",
		"ZRANGEBYSCORE|ZREVRANGEBYSCORE|ZCOUNT|ZREMRANGEBYSCORE zset range", "ZRANGEBYLEX|ZREVRANGEBYLEX|ZLEXCOUNT|ZREMRANGEBYLEX zset names",
		"ZUNION|ZINTER|ZDIFF 2 zset zset algebra _|WITHSCORES", "ZUNIONSTORE|ZINTERSTORE|ZDIFFSTORE y 2 zset zset algebra",
		"ZMPOP|BZMPOP,1 2 zset zset MIN|MAX limit", "BZPOPMIN|BZPOPMAX zset zset 1",
	},
	{
		"LPUSH|RPUSH|LPUSHX|RPUSHX list value name", "LPUSH|RPUSH list 50*RARE|12*SIZED|12*SIZED|300*name", "LPOP|RPOP list _|count", "LLEN list",
		"LMPOP|BLMPOP,1 2 list list end limit", "LRANGE list index index", "LTRIM list 0|1|7 -1|-2|300", "LINDEX list index", "LSET list index value",
		"LINSERT list BEFORE|AFTER name value", "LREM list count name", "LPOS list name _|RANK,index|COUNT,count|MAXLEN,count",
		"LMOVE list list end end", "BLMOVE list list end end 1", "RPOPLPUSH list list", "BRPOPLPUSH list list 1", "BLPOP|BRPOP list list 1",
	},
}

// recordedCallSources run the command in their arguments.
var recordedCallSources = []string{"return redis.call(unpack(ARGV))", "redis.setresp(3) return {redis.pcall(unpack(ARGV)), redis.pcall(unpack(ARGV))}"}

// recordedRules are those of the users that run scripts.
var recordedRules = []string{"on +@all ~* &*", "on +@read +@scripting ~[hkx] &c", "on +@all -del %R~* (+@list ~m)"}

// recordedSources supplement the scripts of the differential tests with limits, and with results that depend on the entry.
var recordedSources = []string{
	"redis.call('incr', KEYS[1]) return {math.random(1e9), math.random(), redis.call('time')}",
	"redis.call('sadd', '{t}set', 1, 2, 3, 4, 5, 6, 7, 8, 9) local r = {} for i = 1, 6 do r[i] = redis.call('srandmember', '{t}set') end return {r, redis.call('spop', '{t}set')}",
	"for i = 1, 2 do redis.call('del', '{t}log') redis.call('xadd', '{t}log', '*', 'f', i) end return redis.call('xrange', '{t}log', '-', '+')",
	"for i = 1, 700 do redis.call('xadd', '{t}long', '*', 'f', i) end return redis.call('xtrim', '{t}long', 'maxlen', 3)",
	"for i = 1, 60 do redis.call('rpush', '{t}list', unpack({string.rep('x', 99):byte(1, 99)})) end return {redis.call('lrem', '{t}list', -2000, 120), redis.call('ltrim', '{t}list', 99, 999)}",
	"redis.call('publish', 'c', 'm') return redis.call('spublish', '{t}c', 'm')",
	"local f, i, n = false, 0, 0 if n == 0 then n = n + 1 end redis.call('incr', KEYS[1]) while (f and 5 or i) < 3 do i = i + 1 end return redis.call('get', KEYS[1])",
	"local a, b, c, d = 1, 2, 3, 4 for i = 1, 1000 do a = b b = c c = d d = a end return a",
	"local r = {} for _, term in ipairs{'+1', '+5e-324', '*1.5', '..1', '+1e308', '-0x10'} do r[#r+1] = tostring(loadstring('local x = 1 return x' .. term:rep(20))()) end return r",
	"local r = {} local function f() local a, b f() end for i = 1, 20 do pcall(function() local v = i r[i] = function() return v end f() end) end return r[7]()",
	"local r = {} for i = 1, 20 do coroutine.wrap(function() local v = i r[i] = function() v = v + 1 return v end coroutine.yield() end)() end return {r[7](), r[7]()}",
	"local part = 'return 7' return {load(function() local next = part part = nil return next end)(), collectgarbage('count') > 0, string.find('abab', '(ab)%1')}",
	"for i = 1, 300 do redis.call('hsetex', '{t}fields', 'px', i % 50 == 0 and 1e6 or 1, 'fields', 1, i, 'v') end",
	"return {redis.call('hlen', '{t}fields'), redis.call('hgetall', '{t}fields'), redis.call('hscan', '{t}fields', 0)}",
	"redis.call('xgroup', 'create', '{t}jobs', 'g', 0, 'mkstream') for i = 1, 1200 do redis.call('xadd', '{t}jobs', i, 'f', 1) end " +
		"redis.call('xreadgroup', 'group', 'g', 'c', 'streams', '{t}jobs', '>') for i = 1, 1200 do if i % 20 ~= 1 then redis.call('xack', '{t}jobs', 'g', i) end end " +
		"return {redis.call('xautoclaim', '{t}jobs', 'g', 'd', 0, 0, 'count', 9), redis.call('xack', '{t}jobs', 'g', 1, 41), redis.call('xpending', '{t}jobs', 'g', '-', '+', 99, 'c')}",
	"local a for i = 1, 9 do local b, c, d, e, f, g, h, j, k, l, m, n, o, p, q, r, s, t, u, v a = 0/0 + 1e-40 end return redis.pcall('blpop', KEYS[1], '1e-3')",
	"redis.call('set', KEYS[1], 1) while true do end",
	"redis.call('set', KEYS[1], 2) local s = 'x' while true do s = s .. s end",
	"local s = string.rep('x', 1e6) return {s, s, s, s, s, s, s, s, s}",
	"local s = string.rep('x', 1e6) for i = 1, 99 do redis.call('set', '{t}' .. i, s) end",
	"redis.call('set', '{t}s', string.rep('x', 1e6)) while true do redis.pcall('strlen', '{t}s') end",
	"redis.call('set', '{other}k', 1)",
	"this is no program",
}
