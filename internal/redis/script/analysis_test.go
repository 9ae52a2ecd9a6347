package script

import (
	"slices"
	"testing"

	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

func TestAnalysisProvesThatKeysAreDeclared(t *testing.T) {
	for _, source := range []string{
		`return redis.call('set', KEYS[1], ARGV[1] .. KEYS[2], 'px', tonumber(ARGV[2]))`,
		`local a, b = KEYS[1], KEYS[#KEYS] server.pcall('RENAME', a, ARGV[1] == 'x' and a or b)`,
		`for i, key in ipairs(KEYS) do redis.call('set', key, i) end for _, key in pairs(KEYS) do redis.call('del', key) end`,
		`redis.call('del', unpack(KEYS)) redis.call('hset', KEYS[1], unpack(ARGV)) redis.call('mset', KEYS[1], 1, KEYS[2], 2)`,
		`local function touch(key, seconds) redis.call('expire', key, seconds) return key, seconds end redis.call('del', (touch(KEYS[1], 5)))`,
		`local call, queue = redis.call, {active = KEYS[1], done = KEYS[2]} call(ARGV[1] == '1' and 'incr' or 'decr', queue.active)`,
		`local keys = {} table.insert(keys, KEYS[1]) table.insert(keys, 1, KEYS[2]) table.sort(keys) redis.call('del', table.remove(keys))`,
		`pcall(redis.call, 'incr', KEYS[1]) pcall(function(key) redis.call('incr', assert(key)) end, KEYS[1]) error('x')`,
		`redis.call('zunionstore', KEYS[1], 2, KEYS[2], KEYS[3], 'weights', 1, ARGV[1]) redis.call('xread', 'streams', KEYS[1], ARGV[1]) redis.call('time')`,
		`local module = {} function module:add(key, value) redis.call('sadd', key, value) end module:add(KEYS[1], cjson.decode(ARGV[1]).id:upper())`,
	} {
		access := Analyze(source, spec.FindCommand)
		if access.MayUseUndeclaredKeys || !slices.ContainsFunc(access.Commands, func(called *spec.Command) bool { return called.Write }) {
			t.Errorf("%s has the access %+v, expected a write of declared keys", source, access)
		}
	}
}

// keyRecorder is a Host that notes whether the last word of a command is not the declared key.
type keyRecorder struct {
	echoHost
	hasUndeclaredKey bool
}

func (r *keyRecorder) Call(words [][]byte, protocol resp.Protocol) ([]byte, error) {
	r.hasUndeclaredKey = r.hasUndeclaredKey || string(words[len(words)-1]) != "key"
	return r.echoHost.Call(words, protocol)
}

func TestAnalysisFindsUndeclaredKeys(t *testing.T) {
	for _, source := range []string{
		`redis.call('del', KEYS[1] .. 'x')`, `redis.call('del', KEYS[1], 'x')`, `redis.call('del', ARGV[1])`, `redis.call('del', 'get')`, `redis.call('scan', 0)`,
		`redis.call('del', KEYS[1]:upper())`, `redis.call('d' .. 'el', 'x')`, `redis.call(unpack{'del', 'x'})`, `redis.call('del', KEYS[1], unpack(ARGV))`,
		`local key = KEYS[1] for i = 1, 2 do redis.call('del', key) key = 'x' end`,
		`KEYS[1] = 'x' redis.call('del', KEYS[1])`,
		`local alias = ({KEYS})[1] table.insert(alias, 1, 'x') redis.call('del', KEYS[1])`,
		`rawset(KEYS, 1, 'x') redis.call('del', KEYS[1])`,
		`_G.KEYS[1] = 'x' redis.call('del', KEYS[1])`,
		`local _, keys = pcall(error, KEYS) keys[1] = 'x' redis.call('del', KEYS[1])`,
		`local KEYS = ARGV redis.call('del', KEYS[1])`,
		`for index in ipairs(KEYS) do redis.call('del', index) end`,
		`for keys in pairs{[KEYS] = 1} do keys[1] = 'x' end redis.call('del', KEYS[1])`,
		`redis.call('del', setmetatable({}, {__index = function() return 'x' end})[1])`,
		`redis['c' .. 'all']('del', 'x')`, `rawget(redis, 'call')('del', 'x')`, `loadstring('redis.call("del", "x")')()`,
		`for name, f in pairs(redis) do if name == 'call' then f('del', 'x') end end`,
		`string.gsub('del x', '(%a+) (%a+)', redis.call)`, `ARGV[1]:gsub('.', function(key) redis.call('del', key) end)`,
		`table.sort({'a', 'b'}, function(key) redis.call('del', key) end)`,
		`local function run(...) return redis.call(...) end run('del', 'x')`,
		`select(2, 1, function(key) redis.call('del', key) end)('x')`,
		`coroutine.wrap(function(key) redis.call('del', key) end)('x')`,
		`redis.call('del', tostring(nil))`, `redis.call('del', tostring(KEYS[2]))`, `redis.call('del', select('#'))`,
		`local reply = cjson.decode('{}') reply.f = function(key) redis.call('del', key) end reply.f('x')`,
	} {
		host := &keyRecorder{}
		reply, _, _ := compileScript(t, source).Run(Invocation{Host: host, Keys: [][]byte{[]byte("key")}, Arguments: [][]byte{[]byte("x")}, MaxReplyBytes: 1000})
		if !host.hasUndeclaredKey {
			t.Errorf("%s used no undeclared key, and returned %q", source, reply)
		}
		if !Analyze(source, spec.FindCommand).MayUseUndeclaredKeys {
			t.Errorf("the analysis misses the undeclared key of %s", source)
		}
	}
}
