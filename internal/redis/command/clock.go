package command

import "sunkv/internal/redis/spec"

const errNoClusterTime = spec.Error("UNAVAILABLE the request was not applied: a relative expiry or a generated stream id needs cluster time, " +
	"and the shard's leader has not reached a majority of regions with matching clocks since it started")

// requireClusterTime reports whether the encoded commands can run. If one of them would store a value that is derived
// from an outdated timestamp, it replies with an error.
func (e *execution) requireClusterTime(commands ...[]byte) bool {
	if e.txn == nil || e.version < 3 || e.txn.HasClusterTime() {
		return true
	}
	for _, encoded := range commands {
		if arguments, ok := e.decodeCommand(encoded); ok && e.storesCurrentTime(arguments) {
			e.replyError(errNoClusterTime)
			return false
		}
	}
	return true
}

// storesCurrentTime reports whether e.spec can derive an expiry, a delivery time or a stream id from the entry's timestamp.
func (e *execution) storesCurrentTime(arguments [][]byte) bool {
	var options setOptions
	switch e.spec.Name {
	case "evalsha", "eval_ro", "evalsha_ro":
		return e.version >= 6
	case "xgroup":
		return e.version >= 6 && spec.IsKeyword(arguments[0], "createconsumer")
	case "xadd":
		_, request, _, err := parseXAdd(arguments[1:])
		return err == nil && !request.hasMilliseconds
	case "set":
		options, _ = parseSetOptions(arguments[2:], setKeywords)
	case "hsetex":
		options, _, _ = parseFieldOptions(arguments[1:], hsetExKeywords, 2)
	case "hgetex":
		options, _, _ = parseFieldOptions(arguments[1:], getExKeywords, 1)
	case "getex":
		options, _ = parseSetOptions(arguments[1:], getExKeywords)
	default:
		return e.spec.needsResource(clusterTime)
	}
	return options.expiryOption == "ex" || options.expiryOption == "px"
}
