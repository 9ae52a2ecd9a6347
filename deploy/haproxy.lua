-- After a reload, HAProxy's old process keeps its sessions, and runs no health checks. This script then ends the sessions of a silent node.

-- Keep this equal to the time after which the health checks of haproxy.cfg end those sessions.
local SILENCE_SECONDS = 2.2
local PROBE_INTERVAL_MS = 1000

local function get_seconds()
  local now = core.now()
  return now.sec + now.usec / 1e6
end

-- A running node answers at once: with a reply, or with a close if it expects TLS or is stopping.
local function is_silent(address)
  local host, port = address:match("^%[?(.-)%]?:(%d+)$")
  local socket, start_seconds = core.tcp(), get_seconds()
  socket:settimeout(SILENCE_SECONDS)
  local has_reply = socket:connect(host, tonumber(port)) and socket:send("PING\r\n") and socket:receive(1)
  socket:close()
  return not has_reply and get_seconds() - start_seconds > SILENCE_SECONDS - 0.1
end

local function monitor_server(server)
  while true do
    core.msleep(PROBE_INTERVAL_MS)
    if core.get_info().Stopping == 1 and server:get_stats().scur > 0 and is_silent(server:get_addr()) then
      server:shut_sess()
    end
  end
end

core.register_init(function()
  for _, server in pairs(core.backends.sunkv.servers) do
    core.register_task(function() monitor_server(server) end)
  end
end)
