package script

import (
	"strings"

	lua "github.com/yuin/gopher-lua"

	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

const maxLogLevel = 3

var serverConstants = constants{
	"LOG_DEBUG": lua.LNumber(0), "LOG_VERBOSE": lua.LNumber(1), "LOG_NOTICE": lua.LNumber(2), "LOG_WARNING": lua.LNumber(maxLogLevel),
	"REPL_NONE": lua.LNumber(0), "REPL_AOF": lua.LNumber(1), "REPL_SLAVE": lua.LNumber(2), "REPL_REPLICA": lua.LNumber(2), "REPL_ALL": lua.LNumber(3),
	"REDIS_VERSION": lua.LString("7.2.4"), "REDIS_VERSION_NUM": lua.LNumber(0x070204), "SERVER_NAME": lua.LString("sunkv"),
}

func listServerFunctions() library {
	return library{
		"call": runCall, "error_reply": runErrorReply, "status_reply": runStatusReply, "sha1hex": runSHA1Hex, "setresp": runSetProtocol, "log": runLog,
		"pcall":              func(c call) int { return c.returnValues(c.callCommand()) },
		"replicate_commands": func(c call) int { return c.returnValues(lua.LTrue) },
		"set_repl": func(c call) int {
			if c.getArgument(1) != serverConstants["REPL_ALL"] {
				c.raiseValue(c.newErrorReply("ERR every write is replicated, so set_repl accepts only REPL_ALL"))
			}
			return 0
		},
	}
}

func (r *run) newErrorReply(message string) lua.LValue {
	r.chargeMemory(len(message))
	return r.newRecord("err", lua.LString(message))
}

func runCall(c call) int {
	reply := c.callCommand()
	if _, isError := findStringField(reply, "err"); isError {
		return c.raiseValue(reply)
	}
	return c.returnValues(reply)
}

// callCommand runs the command in the arguments, and returns its reply.
func (c call) callCommand() lua.LValue {
	if c.argumentCount() == 0 {
		return c.newErrorReply("ERR Please specify at least one argument for this call")
	}
	words, data := c.words[:0], c.wordData[:0]
	for index := range c.argumentCount() {
		start := len(data)
		switch argument := c.getArgument(index + 1).(type) {
		case lua.LString:
			if len(data)+len(argument) > spec.MaxRequestBytes {
				return c.newErrorReply(spec.CheckLength("command", len(data)+len(argument), spec.MaxRequestBytes).Error())
			}
			c.chargeSteps(1 + len(argument)/copiedBytesPerStep)
			data = append(data, argument...)
		case lua.LNumber:
			c.chargeSteps(numberTextSteps)
			data = c.Host.AppendNumber(data, float64(argument))
		default:
			return c.newErrorReply("ERR Command arguments must be strings or integers")
		}
		words = append(words, data[start:len(data):len(data)])
	}
	c.chargeSteps(commandSteps)
	c.words, c.wordData, c.isInHost = words, data, true
	reply, err := c.Host.Call(words, c.callProtocol)
	c.isInHost = false
	abortOnError(err)
	c.chargeMemory(len(reply))
	value, _ := c.decodeReply(string(reply))
	return value
}

func runErrorReply(c call) int {
	message, isString := c.getArgument(1).(lua.LString)
	if !isString || c.argumentCount() != 1 {
		return c.returnValues(c.newErrorReply("ERR wrong number or type of arguments"))
	}
	c.chargeScan(len(message))
	code, text, hasCode := strings.Cut(strings.TrimPrefix(string(message), "-"), " ")
	if !hasCode {
		code, text = "ERR", code
	}
	return c.returnValues(c.newErrorReply(code + " " + strings.Trim(text, "\r\n")))
}

func runStatusReply(c call) int {
	if c.getArgument(1).Type() != lua.LTString || c.argumentCount() != 1 {
		return c.returnValues(c.newErrorReply("ERR wrong number or type of arguments"))
	}
	return c.returnValues(c.newRecord("ok", c.getArgument(1)))
}

func runSHA1Hex(c call) int {
	if c.argumentCount() != 1 {
		c.raiseValue(c.newErrorReply("ERR wrong number of arguments"))
	}
	text, _ := c.convertToString(c.getArgument(1))
	c.chargeScan(len(text) + 2*copiedBytesPerStep)
	return c.returnString(ComputeDigest([]byte(text)))
}

func runSetProtocol(c call) int {
	version, _ := c.convertToNumber(c.getArgument(1))
	if version != float64(resp.RESP2) && version != float64(resp.RESP3) {
		c.raiseValue(c.newErrorReply("ERR RESP version must be 2 or 3."))
	}
	c.callProtocol = resp.Protocol(version)
	return 0
}

// runLog discards the message, because a script has no access to files.
func runLog(c call) int {
	if c.argumentCount() < 2 {
		c.raiseValue(c.newErrorReply("ERR server.log() requires two arguments or more."))
	}
	if level := c.checkInteger(1); level < 0 || level > maxLogLevel {
		c.raiseValue(c.newErrorReply("ERR Invalid log level."))
	}
	return 0
}
