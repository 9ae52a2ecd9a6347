package spec

import "sunkv/internal/version"

// keyLayout is FirstKey, LastKey and KeyStep.
type keyLayout [3]int

var (
	noFixedKey     = keyLayout{}
	oneKey         = keyLayout{1, 1, 1}
	twoKeys        = keyLayout{1, 2, 1}
	allKeys        = keyLayout{1, -1, 1}
	keysAndTimeout = keyLayout{1, -2, 1}
	keyPairs       = keyLayout{1, -1, 2}
)

func newRead(name string, arity int, keys keyLayout) *Command {
	return &Command{Name: name, Arity: arity, FirstKey: keys[0], LastKey: keys[1], KeyStep: keys[2]}
}

func newWrite(name string, arity int, keys keyLayout) *Command {
	command := newRead(name, arity, keys)
	command.Write = true
	return command
}

func (c *Command) markKeyCount() *Command {
	c.hasKeyCount = true
	return c
}

func (c *Command) markBlocking() *Command {
	c.mayBlock = true
	return c
}

// WithMinVersion sets MinVersion in the table's entry of a new command.
func (c *Command) WithMinVersion(minVersion version.Number) *Command {
	c.MinVersion = minVersion
	return c
}

// Commands lists the commands that clients can send to a shard. Package command implements each. Callers must not modify it.
var Commands = []*Command{
	newWrite("once", 3, oneKey),
	newRead("require", -3, oneKey),
	newRead("watch", -2, allKeys),
	newRead("scan", -2, noFixedKey),
	newRead("xread", -4, noFixedKey).markBlocking(),
	newRead("dbsize", -1, noFixedKey),
	newRead("memory", -3, keyLayout{2, 2, 1}),
	newRead("time", 1, noFixedKey),
	newWrite("eval", -3, noFixedKey).markScript(),
	newWrite("evalsha", -3, noFixedKey).markScript(),
	newRead("eval_ro", -3, noFixedKey).markScript(),
	newRead("evalsha_ro", -3, noFixedKey).markScript(),

	newWrite("del", -2, allKeys),
	newWrite("unlink", -2, allKeys),
	newRead("exists", -2, allKeys),
	newRead("type", 2, oneKey),
	newWrite("rename", 3, twoKeys),
	newWrite("renamenx", 3, twoKeys),
	newWrite("expire", -3, oneKey),
	newWrite("pexpire", -3, oneKey),
	newWrite("expireat", -3, oneKey),
	newWrite("pexpireat", -3, oneKey),
	newRead("ttl", 2, oneKey),
	newRead("pttl", 2, oneKey),
	newRead("expiretime", 2, oneKey),
	newRead("pexpiretime", 2, oneKey),
	newWrite("persist", 2, oneKey),

	newRead("get", 2, oneKey),
	newWrite("set", -3, oneKey),
	newRead("mget", -2, allKeys),
	newWrite("mset", -3, keyPairs),
	newWrite("msetnx", -3, keyPairs),
	newWrite("setnx", 3, oneKey),
	newWrite("setex", 4, oneKey),
	newWrite("psetex", 4, oneKey),
	newWrite("getset", 3, oneKey),
	newWrite("getdel", 2, oneKey),
	newWrite("getex", -2, oneKey),
	newWrite("delifeq", 3, oneKey),
	newWrite("incr", 2, oneKey),
	newWrite("decr", 2, oneKey),
	newWrite("incrby", 3, oneKey),
	newWrite("decrby", 3, oneKey),
	newWrite("incrbyfloat", 3, oneKey),
	newWrite("append", 3, oneKey),
	newRead("strlen", 2, oneKey),
	newRead("getrange", 4, oneKey),
	newWrite("setrange", 4, oneKey),

	newWrite("hset", -4, oneKey),
	newWrite("hmset", -4, oneKey),
	newWrite("hsetnx", 4, oneKey),
	newRead("hget", 3, oneKey),
	newRead("hmget", -3, oneKey),
	newRead("hgetall", 2, oneKey),
	newRead("hkeys", 2, oneKey),
	newRead("hvals", 2, oneKey),
	newRead("hlen", 2, oneKey),
	newRead("hexists", 3, oneKey),
	newRead("hstrlen", 3, oneKey),
	newWrite("hdel", -3, oneKey),
	newWrite("hincrby", 4, oneKey),
	newWrite("hincrbyfloat", 4, oneKey),
	newRead("hscan", -3, oneKey),
	newWrite("hexpire", -6, oneKey),
	newWrite("hpexpire", -6, oneKey),
	newWrite("hexpireat", -6, oneKey),
	newWrite("hpexpireat", -6, oneKey),
	newRead("httl", -5, oneKey),
	newRead("hpttl", -5, oneKey),
	newRead("hexpiretime", -5, oneKey),
	newRead("hpexpiretime", -5, oneKey),
	newWrite("hpersist", -5, oneKey),
	newWrite("hsetex", -6, oneKey),
	newWrite("hgetex", -5, oneKey),
	newWrite("hgetdel", -5, oneKey),

	newWrite("xadd", -5, oneKey),
	newRead("xrange", -4, oneKey),
	newRead("xrevrange", -4, oneKey),
	newRead("xlen", 2, oneKey),
	newWrite("xdel", -3, oneKey),
	newWrite("xtrim", -4, oneKey),
	newWrite("xsetid", -3, oneKey),
	newWrite("xgroup", -3, keyLayout{2, 2, 1}),
	newWrite("xreadgroup", -7, noFixedKey).markBlocking(),
	newWrite("xack", -4, oneKey),
	newRead("xpending", -3, oneKey),
	newWrite("xclaim", -6, oneKey),
	newWrite("xautoclaim", -6, oneKey),
	newRead("xinfo", -3, keyLayout{2, 2, 1}),

	newWrite("sadd", -3, oneKey),
	newWrite("srem", -3, oneKey),
	newRead("sismember", 3, oneKey),
	newRead("smismember", -3, oneKey),
	newRead("scard", 2, oneKey),
	newRead("smembers", 2, oneKey),
	newRead("sscan", -3, oneKey),
	newWrite("smove", 4, twoKeys),
	newWrite("spop", -2, oneKey),
	newRead("srandmember", -2, oneKey),
	newRead("sunion", -2, allKeys),
	newRead("sinter", -2, allKeys),
	newRead("sdiff", -2, allKeys),
	newWrite("sunionstore", -3, allKeys),
	newWrite("sinterstore", -3, allKeys),
	newWrite("sdiffstore", -3, allKeys),
	newRead("sintercard", -3, noFixedKey).markKeyCount(),

	newWrite("lpush", -3, oneKey),
	newWrite("rpush", -3, oneKey),
	newWrite("lpushx", -3, oneKey),
	newWrite("rpushx", -3, oneKey),
	newWrite("lpop", -2, oneKey),
	newWrite("rpop", -2, oneKey),
	newWrite("lmpop", -4, noFixedKey).markKeyCount(),
	newRead("llen", 2, oneKey),
	newRead("lrange", 4, oneKey),
	newRead("lindex", 3, oneKey),
	newWrite("lset", 4, oneKey),
	newWrite("linsert", 5, oneKey),
	newWrite("lrem", 4, oneKey),
	newWrite("ltrim", 4, oneKey),
	newRead("lpos", -3, oneKey),
	newWrite("lmove", 5, twoKeys),
	newWrite("rpoplpush", 3, twoKeys),
	newWrite("blpop", -3, keysAndTimeout).markBlocking(),
	newWrite("brpop", -3, keysAndTimeout).markBlocking(),
	newWrite("blmpop", -5, noFixedKey).markKeyCount().markBlocking(),
	newWrite("blmove", 6, twoKeys).markBlocking(),
	newWrite("brpoplpush", 4, twoKeys).markBlocking(),

	newWrite("zadd", -4, oneKey),
	newWrite("zincrby", 4, oneKey),
	newWrite("zrem", -3, oneKey),
	newRead("zcard", 2, oneKey),
	newRead("zscore", 3, oneKey),
	newRead("zmscore", -3, oneKey),
	newRead("zrank", -3, oneKey),
	newRead("zrevrank", -3, oneKey),
	newRead("zscan", -3, oneKey),
	newWrite("zpopmin", -2, oneKey),
	newWrite("zpopmax", -2, oneKey),
	newWrite("zmpop", -4, noFixedKey).markKeyCount(),
	newWrite("bzpopmin", -3, keysAndTimeout).markBlocking(),
	newWrite("bzpopmax", -3, keysAndTimeout).markBlocking(),
	newWrite("bzmpop", -5, noFixedKey).markKeyCount().markBlocking(),
	newRead("zrange", -4, oneKey),
	newRead("zrevrange", -4, oneKey),
	newRead("zrangebyscore", -4, oneKey),
	newRead("zrevrangebyscore", -4, oneKey),
	newRead("zrangebylex", -4, oneKey),
	newRead("zrevrangebylex", -4, oneKey),
	newRead("zcount", 4, oneKey),
	newRead("zlexcount", 4, oneKey),
	newWrite("zremrangebyrank", 4, oneKey),
	newWrite("zremrangebyscore", 4, oneKey),
	newWrite("zremrangebylex", 4, oneKey),
	newRead("zunion", -3, noFixedKey).markKeyCount(),
	newRead("zinter", -3, noFixedKey).markKeyCount(),
	newRead("zdiff", -3, noFixedKey).markKeyCount(),
	newWrite("zunionstore", -4, noFixedKey).markKeyCount(),
	newWrite("zinterstore", -4, noFixedKey).markKeyCount(),
	newWrite("zdiffstore", -4, noFixedKey).markKeyCount(),
}

var commandsByName = indexCommands()

func indexCommands() map[string]*Command {
	byName := make(map[string]*Command)
	for _, command := range Commands {
		byName[command.Name] = command
	}
	return byName
}

// FindCommand returns the command of the given name, in any case, or nil.
func FindCommand(name []byte) *Command { return FindByName(commandsByName, name) }
