-- Each line is a script. It runs with the keys {t}a, {t}b and {t}c, which the earlier lines have changed, and the arguments 10 and x.
-- Conversions of results
return
return nil
return 1, 2
return {1, 2.9, -2.9, 'x', true, false, {}, {{1}}, nil, 5}
return {1e300, 0/0, 1/0, -1/0, 2^53, 2^63, -2^63}
return {ok='fine'}
return {err='MY failure'}
return {{ok='a\r\nb'}, {err='E a\nb'}, {ok=1}, {err=1, 5}}
return {{double=1.5}, {double=1e300}, {double=1/0}, {double=3}, {double='x'}}
return {{big_number='123'}, {verbatim_string={format='txt', string='hi'}}, {map={a=1}}, {set={a=true}}}
return {print == nil}
return {type, cjson.null}
redis.setresp(3) return {true, false}
return {KEYS, ARGV, #KEYS, _G.KEYS[1], select('#', ...)}
return {redis.error_reply('x'), redis.error_reply('-MY x'), redis.error_reply(1), redis.status_reply('s'), redis.status_reply()}
return {redis.sha1hex(''), redis.sha1hex(12), server.sha1hex('abc'), redis.replicate_commands(), redis.log(redis.LOG_DEBUG, 'x'), redis.set_repl(redis.REPL_ALL)}
-- Commands
return {redis.call('set', KEYS[1], ARGV[1]), redis.call('INCRBY', KEYS[1], 5), redis.call('get', KEYS[1]), redis.call('get', KEYS[2])}
local r = {} for _, n in ipairs{0.1, 1/3, 1e15, 1e18, 1e20, -5, 1e-7, 2^53, 1/0, 1700000000123.5} do redis.call('set', KEYS[1], n) r[#r+1] = redis.call('get', KEYS[1]) end return r
redis.call('hset', KEYS[2], 'f', 'v') redis.call('zadd', KEYS[3], 1.5, 'm') return {redis.call('hgetall', KEYS[2]), redis.call('hmget', KEYS[2], 'x', 'f'), redis.call('zrange', KEYS[3], 0, -1, 'withscores')}
redis.setresp(3) return {redis.call('hgetall', KEYS[2]), redis.call('hmget', KEYS[2], 'f', 'x', 'f'), redis.call('zscore', KEYS[3], 'm'), redis.call('zrange', KEYS[3], 0, -1, 'withscores')}
redis.setresp(3) redis.call('sadd', '{t}s', 'm') return {redis.call('smembers', '{t}s'), type(redis.call('get', '{t}none'))}
return redis.call('incr', KEYS[2])
return redis.pcall('incr', KEYS[2])
return {pcall(redis.call, 'incr', KEYS[2])}
redis.call('set', KEYS[1], 'kept') error('late')
return redis.call('get', KEYS[1])
return {redis.pcall('incr'), redis.pcall('nosuch'), redis.pcall(), redis.pcall('get', {}), redis.pcall('get', nil), redis.pcall('set', KEYS[1], 'b', 'c')}
return {redis.call('ping'), redis.call('echo', 'x'), redis.call('select', 0), redis.call('publish', 'c', 'm'), redis.call('spublish', '{t}c', 'm'), #redis.call('time'), redis.call('type', KEYS[1])}
redis.call('xadd', KEYS[1] .. 's', '1-1', 'f', 'v') return {redis.call('xrange', KEYS[1] .. 's', '-', '+'), redis.call('xread', 'streams', '{t}as', '1-1'), redis.call('xread', 'block', 0, 'streams', '{t}as', '$')}
local a = {} for i = 1, 7000 do a[i] = i end return redis.call('sadd', '{t}large', unpack(a))
return redis.call('del', unpack(KEYS))
-- Errors
error('x')
error({err='MY x'})
error({1})
error()
error(1)
error('x', 0)
local function f() error('x', 2) end f()
return missing
missing = 1
function f() end
string.x = 1
KEYS = {}
rawset(_G, 'a', 1)
setmetatable(_G, {})
table.insert(redis, 1)
return redis.sha1hex()
return redis.setresp(4)
return redis.log(1)
return string.rep()
return assert(false)
return assert(nil, 'message')
return {assert(1, 2)}
local function f() return 1 + f() end return f()
return unpack({}, 1, 9000)
return {} .. 'x'
return 'x' .. nil
return {} + 1
return 1 + 'x'
return {(pcall(function() return -{} end)), (pcall({})), (pcall(function() return {} < {} end))}
return #nil
return (nil)[{}]
return (5)()
return 1 < 'x'
return nil > 1
local t = {} t[nil] = 1
local t = {} t[0/0] = 1
for i = 1, 'x' do end
return next({}, 'x')
return {pcall(error, {err='x'})}
return {pcall(error)}
return {pcall(pcall, error, 'x')}
return {xpcall(function() error('x') end, function(m) return 'handled ' .. m end)}
return {xpcall(function() return 1, 2 end, error)}
return io
return os.getenv
return require
return dofile
return loadfile
return debug
-- The language
local a, b = 1, 2 a, b = b, a return {a, b}
local t, i = {1, 2}, 1 i, t[i] = i + 1, 20 t[1], t[2] = t[2], t[1] return {i, t}
local a, b, c = (function() return 1, 2 end)() a, b, c = c, a return {a or 0, b, c or 0}
local type = function(x) return type(x) .. '!' end return type(1)
local x = 1 local function f() x = x + 1 end pcall(error) f() return x
local g pcall(function() local x = 5 g = function() x = x + 1 return x end error() end) return {g(), g()}
local f = {} for i = 1, 3 do f[i] = function() i = i + 1 return i end end return {f[1](), f[1](), f[2](), f[3]()}
local f = {} for i = 1, 3 do local j = i f[i] = function() return j end if i == 2 then break end end local k, l, m, n, o = 7, 8, 9, 10, 11 return {f[1](), f[2]()}
local f, i = {}, 0 repeat local j = i i = i + 1 f[i] = function() return j end until j == 2 return {f[1](), f[2](), f[3]()}
local f, i = {}, 0 while true do i = i + 1 local j = i do f[i] = function() return j end if i == 2 then break end end end local k = 9 return {f[1](), f[2]()}
local n = 0 for i = '1', ARGV[1], '3' do n = n + i end for i = 3, 1, -0.5 do n = n + i end return n
local function f(n) if n == 0 then return 'done' end return f(n - 1) end return f(50000)
local function f(...) local a, b = ... return select('#', ...), (...), select(-1, ...), b end return {f(1, 2, 3)}
local o = {n = 1, p = {}} function o:add(x) self.n = self.n + x return self end function o.p.get() return 4 end return {o:add(2):add(3).n, o.p.get()}
local t = {1, 2, x = 3, [10] = 4, 5, 6, 7, 8, 9, 10, 11, y = 1, z = 2, w = 3, unpack({1, 2, 3})} return {t[3], t[9], t[12], t.w, #{(unpack({1, 2}))}, #{x = unpack({1, 2})}}
return {tostring(1/3), tostring(1e15), tostring(1e14), tostring(2^53), tostring(-1e-5), tostring(1e100), tostring(1/0), tostring(0/0), tostring(0010), tostring(0xff), 1 .. 2.5, tostring(1e999)}
local z = 0 return {tostring(z), tostring(-z), tostring(1 / -z)}
return {'010' + 0, '0x10' * 1, ' 1e2 ' - 0, -'2', '9' / '3', '7' % '4', '2' ^ '3'}
local r = {} for i, s in ipairs{'1e3', '.5', '5.', '0x1p4', '', ' ', '1 2', '1_0', 'inf', '-0', '+1', '0b1', '1e', '0x', '12345678901234567890'} do r[i] = tostring(tonumber(s)) end return r
return {tonumber('ff', 16), tonumber('0x1F', 16), tonumber('z', 36), tonumber(' 101 ', 2), tonumber('2', 2) or 'no', tonumber({}) or 'no'}
return {tostring(5.5 % -2), tostring(-5 % 3), tostring(1 % 0), tostring(5 % (1/0)), tostring(1e18 % 7), tostring(2^0.5), tostring(10^-3), tostring((-8)^3), tostring(0^0), tostring(10^22)}
return {'a' < 'b', 'a' < 'ab', '' < 'a', '10' < '9', 1 == '1', 'x' ~= 'x'}
local m = {__add = function() return 1 end, __mod = function() return 2 end, __pow = function() return 3 end, __unm = function() return 4 end, __concat = function(a, b) return type(a) .. type(b) end, __call = function(_, x) return x end} local t = setmetatable({}, m) return {t + 1, 1 + t, '1' + t, 1 % t, t ^ t, -t, 'a' .. 'b' .. t, t .. 1 .. 2, t(5)}
local m = {__eq = function() return true end, __lt = function() return true end, __tostring = function() return 's' end} local a, b = setmetatable({}, m), setmetatable({}, m) return {a == b, a < b, a <= b, tostring(a), rawequal(a, b), getmetatable(a) == m}
local log = {} local t = setmetatable({a = 1}, {__index = function(_, k) return k .. '?' end, __newindex = log}) t.a, t.b = 2, 3 return {t.a, t.b, log.b, rawget(t, 'b') or 0}
local t = setmetatable({}, {__metatable = 'locked'}) return {getmetatable(t), pcall(setmetatable, t, {})}
return {loadstring('return 1 + ...')(2), loadstring('return KEYS[1]')(), (loadstring('return +')) or 'no'}
local c = coroutine.wrap(function(a) local b = coroutine.yield(a + 1) return b * 2 end) return {c(1), c(5), pcall(c)}
local c = coroutine.create(function() coroutine.yield() error('x') end) return {{coroutine.resume(c)}, coroutine.status(c), {coroutine.resume(c)}, coroutine.status(c)}
-- Tables
local t = {} for i = 1, 70000 do t[#t+1] = i end local n = #t t[#t] = nil local s = 0 for _, v in pairs(t) do s = s + v end return {n, #t, s, table.remove(t), table.remove(t, 1), #t}
local t = {} t[50000000] = 1 t[-1] = 2 t[0] = 3 t[1.5] = 4 local n = 0 for _, v in pairs(t) do n = n + v end return {#t, n, table.maxn(t)}
local t = {} t[100] = 1 local n = #t table.insert(t, 'x') return {n, #t, t[1]}
local t = {1, 2, 3, a = 1, b = 2, c = 3} local n = 0 for k in pairs(t) do t[k] = nil n = n + 1 end t.b, t.d = 1, 1 for k in next, t do n = n + 1 end return n
local t = {1, 2, 3} table.insert(t, 2, 9) table.insert(t, 7) return {table.remove(t, 1), table.remove(t), table.concat(t, ','), table.concat(t, '-', 2, 3), table.getn(t), #{1, nil, 3}, #{1, nil}, table.remove({})}
local t, u = {3, 1, 2, 5, 4}, {'b', 'c', 'a'} table.sort(t) table.sort(u, function(a, b) return a > b end) return {t, u}
return table.concat({1, {}})
return table.insert({}, 1, 2, 3)
return {table.foreach({a = 1}, function(k, v) return k .. v end), table.foreachi({5, 6}, function(i, v) if v == 6 then return i end end)}
-- Strings
return {('abc'):sub(2), ('abc'):sub(-2, -2), ('abc'):sub(0, 100), ('abc'):sub(3, 2), ('aB\200'):upper(), ('aB\200'):lower(), ('abc'):reverse(), ('ab'):rep(2), ('ab'):rep(-1), string.len(123), string.char(65, 255), ('abc'):byte(1, -1)}
return {{('a.b'):find('.', 1, true)}, {('abc'):find('b')}, {('abc'):find('', 10)}, {('abc'):find('(b)(c)')}, {('abc'):find('^b', 2)}, {('abc'):find('x')}, {('k=v'):match('(%w+)=(%w+)')}, {('f(a(b))'):match('%b()')}, {('THE (quick) fox'):find('%f[%a]%a+', 5)}}
return {{('abc'):gsub('%w', '%0%0')}, {('abc'):gsub('', '-')}, {('a b'):gsub('(%w) (%w)', '%2 %1%%')}, {('abc'):gsub('.', {a = 1, b = false})}, {('abc'):gsub('.', string.upper, 2)}, {(' x '):gsub('^%s*(.-)%s*$', '%1')}}
local r = {} for k, v in ('a=1, b=2'):gmatch('(%w+)=(%w+)') do r[#r+1] = k .. v end return r
return string.format('%d %5d %-5d| %05d %+d %x %X %#x %o %c %s %10.2s %q %% %.3f %e %g %G %i %u', 3.9, 1, 2, -3, 4, 255, 255, 255, 8, 65, 1.5, 'abc', 'a\n"\0', 1/3, 12345.678, 1e20, 1e-10, 7, 8)
return string.format('%d', 'x')
return string.format('%y', 1)
return string.format('%s')
-- Mathematics
local r = {} for _, f in ipairs{'abs', 'ceil', 'floor', 'sqrt', 'exp', 'log', 'log10', 'sin', 'cos', 'tan', 'atan', 'sinh', 'cosh', 'tanh', 'deg', 'rad'} do for _, x in ipairs{0, 1e-20, 0.3, 1, 2.5, 1000, 1e22} do r[#r+1] = tostring(math[f](x)) end end return r
return {tostring(math.asin(0.5)), tostring(math.acos(-1)), tostring(math.atan2(-1, -2)), tostring(math.fmod(-7, 3)), tostring(math.pow(1.5, 2.5)), math.max(1, '5', 3), math.min(2, 1), math.ldexp(3, 4), tostring(math.huge), tostring(math.pi), {math.frexp(8)}, tostring(select(2, math.modf(-2.5)))}
math.randomseed(42) return {tostring(math.random()), math.random(100), math.random(-5, 5), math.random(1e9)}
return math.random(0)
return {bit.band(0xff, 0x0f, 7), bit.bor(1, 2), bit.bxor(5, 1), bit.bnot(0), bit.lshift(1, 31), bit.rshift(-1, 28), bit.arshift(-256, 4), bit.rol(0x12345678, 12), bit.ror(1, 33), bit.bswap(0x12345678), bit.tobit(2^32 + 5), bit.tobit(2.5), bit.tohex(255), bit.tohex(-1, -4), bit.tohex(1, 0)}
return bit.band('x')
-- Encodings
return {cjson.encode({1, 'a/"\n\1\127\200', true, cjson.null, {}, {k = {1.5}}, 1e15, 1/3}), cjson.encode({[1] = 1, [3] = 3}), cjson.encode({[1.5] = 1}), cjson.encode(nil)}
return cjson.encode({[1000] = 1})
return cjson.encode(0/0)
return cjson.encode(type)
return cjson.encode({[true] = 1})
local t = {} t[1] = t return cjson.encode(t)
local v = cjson.decode(' {"a": [1, -2.5e1, null, true], "b": "\\u00e9\\ud83d\\ude00\\n\\/", "c": {}} ') return {v.a[2], v.a[3] == cjson.null, #v.a, v.b, cjson.encode(v.c), tostring(cjson.null), type(cjson.null)}
local r = {} for i, s in ipairs{'', '{"a":}', '[1,]', '{"a":1,}', '[1 2]', '{1:2}', '{"a" 1}', '"a', '"\\x"', '"\\ud800"', 'nul', '1 1', '0x10', '-', '+1', '01', 'Infinity', '[[[', "'a'"} do r[i] = tostring(select(2, pcall(cjson.decode, s))) end return r
return cjson.decode(string.rep('[', 2000))
return cmsgpack.pack(0, 127, 128, 256, 65536, 2^32, -1, -32, -33, -129, -32769, -2^31 - 1, 0.5, 0.1, 1/0, 2^63, true, false, nil, '', string.rep('x', 32), string.rep('x', 256), {}, {1, {2}}, {a = 1}, {[2] = 1}, type)
local t = {} for i = 1, 20 do t[i] = -i * 1000 end local c = {} c[1] = c return {cmsgpack.pack(t), cmsgpack.pack(c), cmsgpack.unpack(cmsgpack.pack(t, 'x', 2^40))}
local p = cmsgpack.pack(1, {k = 'v'}, 3) return {{cmsgpack.unpack_one(p)}, select(2, cmsgpack.unpack_one(p, 1)).k, {cmsgpack.unpack_limit(p, 5, 6)}, {pcall(cmsgpack.unpack, '\145')}, {pcall(cmsgpack.unpack, '\196\1a')}}
return {struct.pack('>bHi3lfd', -1, 258, -2, 2^40, 0.1, 0.1), struct.pack('<!4bisc2xc0', 1, 2, 'ab', 'cde', 'fg'), struct.size('!bd'), {struct.unpack('>hB', '\255\254\200')}, {struct.unpack('bc0s', 'x\2abcd\0', 2)}}
return struct.unpack('i4', 'a')
return struct.pack('z', 1)
