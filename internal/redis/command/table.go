package command

import (
	"slices"

	"sunkv/internal/redis/spec"
)

// handler executes a command whose arity is valid. arguments excludes the command's name.
type handler func(e *execution, arguments [][]byte) error

// resources is a set of what a command is assumed to need, unless its entry in the table exempts it. Where the need depends on
// the arguments, storesCurrentTime, estimateAmplifiedBytes and estimateReplyBytes can lower it.
type resources uint8

const (
	// clusterTime is for storing or returning the entry's timestamp, or a time that is derived from it.
	clusterTime resources = 1 << iota
	// extraDiskSpace is for adding more data than the arguments hold.
	extraDiskSpace
	// replyMemory is for a reply that can be much larger than the arguments.
	replyMemory

	allResources = clusterTime | extraDiskSpace | replyMemory
)

// Spec adds the implementation to a command that runs in a shard.
type Spec struct {
	spec.Command

	opcode byte
	run    handler
	// exemptions holds the resources that the command never needs.
	exemptions resources
	// isScanning reports that the command's cost depends on the size of a collection.
	isScanning bool
	// isNonGrowing reports that a write stores no new user data, and so is allowed on a nearly full disk.
	isNonGrowing bool
	// describe is nil for a write that may change its keys in any way.
	describe effectDescriber
	// scope is that of a read, and elementKind the type that it expects with scopeElements and scopeNames, or that a write pops from.
	scope       readScope
	elementKind objectType
}

// IsWatch reports whether the command is WATCH, whose result belongs to Transaction.AddWatches.
func (s *Spec) IsWatch() bool { return s.opcode == opcodeWatch }

// IsOnce reports whether the command is ONCE.
func (s *Spec) IsOnce() bool { return s.opcode == opcodeOnce }

// Opcodes that code outside the table refers to.
const (
	opcodeOnce           = 1
	opcodeRequire        = 2
	opcodeWatch          = 3
	opcodeCheckVersion   = 4
	opcodeLiteral        = 5
	opcodeScan           = 6
	opcodeXRead          = 7
	opcodeMarkWatch      = 8
	opcodeCheckWatchMark = 9
	opcodeXAdd           = 112
	opcodeXReadGroup     = 123
	opcodeProbe          = 214
	opcodeEval           = 240
	opcodeEvalReadOnly   = 241
	opcodePublish        = 244
	opcodeShardPublish   = 245
)

// newSpec binds a command of package spec to its handler.
func newSpec(opcode byte, name string, run handler) *Spec {
	return &Spec{Command: *spec.FindCommand([]byte(name)), opcode: opcode, run: run}
}

func newInternalSpec(opcode byte, command spec.Command, run handler) *Spec {
	return &Spec{Command: command, opcode: opcode, run: run}
}

func (s *Spec) exemptFrom(unused resources) *Spec {
	s.exemptions = unused
	return s
}

func (s *Spec) needsResource(resource resources) bool { return s.exemptions&resource == 0 }

func (s *Spec) markScanning() *Spec {
	s.isScanning = true
	return s
}

func (s *Spec) markNonGrowing() *Spec {
	s.isNonGrowing = true
	return s
}

func (s *Spec) withEffects(describe effectDescriber) *Spec {
	s.describe = describe
	return s
}

func (s *Spec) withScope(scope readScope) *Spec {
	s.scope = scope
	return s
}

// markPop is for a command that takes elements from one of several keys of the given type.
func (s *Spec) markPop(kind objectType) *Spec {
	s.elementKind = kind
	return s
}

func (s *Spec) withElementScope(kind objectType) *Spec {
	s.scope, s.elementKind = scopeElements, kind
	return s
}

func (s *Spec) withNameScope(kind objectType) *Spec {
	s.scope, s.elementKind = scopeNames, kind
	return s
}

// publicSpecs lists the commands that clients can send. Opcodes are stored in the log: never change or reuse one.
var publicSpecs = []*Spec{
	newSpec(opcodeOnce, "once", runCondition).markNonGrowing().exemptFrom(allResources),
	newSpec(opcodeRequire, "require", runCondition).exemptFrom(allResources),
	newSpec(opcodeWatch, "watch", runWatch).withScope(scopeVersion).exemptFrom(allResources),
	newSpec(opcodeScan, "scan", runScan).markScanning().withScope(scopeExistence).exemptFrom(clusterTime | extraDiskSpace),
	newSpec(opcodeXRead, "xread", runXRead).markScanning().withElementScope(typeStream).exemptFrom(clusterTime | extraDiskSpace),

	newSpec(16, "del", runDel).markNonGrowing().exemptFrom(allResources),
	newSpec(17, "unlink", runDel).markNonGrowing().exemptFrom(allResources),
	newSpec(18, "exists", runExists).withScope(scopeExistence).exemptFrom(allResources),
	newSpec(19, "type", runType).withScope(scopeExistence).exemptFrom(allResources),
	newSpec(20, "rename", runRename).exemptFrom(allResources),
	newSpec(21, "renamenx", runRenameNX).exemptFrom(allResources),
	newSpec(22, "expire", newExpireHandler("ex")).markNonGrowing().withEffects(describeExpire("ex")).exemptFrom(extraDiskSpace | replyMemory),
	newSpec(23, "pexpire", newExpireHandler("px")).markNonGrowing().withEffects(describeExpire("px")).exemptFrom(extraDiskSpace | replyMemory),
	newSpec(24, "expireat", newExpireHandler("exat")).markNonGrowing().withEffects(describeExpire("exat")).exemptFrom(allResources),
	newSpec(25, "pexpireat", newExpireHandler("pxat")).markNonGrowing().withEffects(describeExpire("pxat")).exemptFrom(allResources),
	newSpec(26, "ttl", newTTLHandler("ex")).withScope(scopeExpiry).exemptFrom(allResources),
	newSpec(27, "pttl", newTTLHandler("px")).withScope(scopeExpiry).exemptFrom(allResources),
	newSpec(28, "expiretime", newTTLHandler("exat")).withScope(scopeExpiry).exemptFrom(allResources),
	newSpec(29, "pexpiretime", newTTLHandler("pxat")).withScope(scopeExpiry).exemptFrom(allResources),
	newSpec(30, "persist", runPersist).markNonGrowing().withEffects(describePersist).exemptFrom(allResources),

	newSpec(48, "get", runGet).exemptFrom(clusterTime | extraDiskSpace),
	newSpec(49, "set", runSet).exemptFrom(extraDiskSpace),
	newSpec(50, "mget", runMGet).exemptFrom(clusterTime | extraDiskSpace),
	newSpec(51, "mset", runMSet).exemptFrom(allResources),
	newSpec(52, "msetnx", runMSetNX).exemptFrom(allResources),
	newSpec(53, "setnx", runMSetNX).exemptFrom(allResources),
	newSpec(54, "setex", runSetEx).exemptFrom(extraDiskSpace | replyMemory),
	newSpec(55, "psetex", runPSetEx).exemptFrom(extraDiskSpace | replyMemory),
	newSpec(56, "getset", runGetSet).exemptFrom(clusterTime | extraDiskSpace),
	newSpec(57, "getdel", runGetDel).markNonGrowing().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(58, "getex", runGetEx).markNonGrowing().exemptFrom(extraDiskSpace),
	newSpec(59, "delifeq", runDelIfEq).markNonGrowing().exemptFrom(allResources),
	newSpec(60, "incr", runIncr).exemptFrom(allResources),
	newSpec(61, "decr", runDecr).exemptFrom(allResources),
	newSpec(62, "incrby", runIncrBy).exemptFrom(allResources),
	newSpec(63, "decrby", runDecrBy).exemptFrom(allResources),
	newSpec(64, "incrbyfloat", runIncrByFloat).exemptFrom(allResources),
	newSpec(65, "append", runAppend).exemptFrom(allResources),
	newSpec(66, "strlen", runStrLen).exemptFrom(allResources),
	newSpec(67, "getrange", runGetRange).exemptFrom(clusterTime | extraDiskSpace),
	newSpec(68, "setrange", runSetRange).exemptFrom(clusterTime | replyMemory),

	newSpec(80, "hset", runHSet).withEffects(describeElements(typeHash, elementPut, 2)).exemptFrom(allResources),
	newSpec(81, "hmset", runHMSet).withEffects(describeElements(typeHash, elementPut, 2)).exemptFrom(allResources),
	newSpec(82, "hsetnx", newHashHandler(runHSetNX)).withEffects(describeElements(typeHash, elementPut, 2)).exemptFrom(allResources),
	newSpec(83, "hget", newHashHandler(runHGet)).withElementScope(typeHash).exemptFrom(clusterTime | extraDiskSpace),
	newSpec(84, "hmget", newHashHandler(runHMGet)).withElementScope(typeHash).exemptFrom(clusterTime | extraDiskSpace),
	newSpec(85, "hgetall", newHashHandler(runHGetAll)).markScanning().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(86, "hkeys", newHashHandler(runHKeys)).markScanning().withNameScope(typeHash).exemptFrom(clusterTime | extraDiskSpace),
	newSpec(87, "hvals", newHashHandler(runHVals)).markScanning().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(88, "hlen", newHashHandler(runHLen)).withElementScope(typeHash).exemptFrom(allResources),
	newSpec(89, "hexists", newHashHandler(runHExists)).withElementScope(typeHash).exemptFrom(allResources),
	newSpec(90, "hstrlen", newHashHandler(runHStrLen)).withElementScope(typeHash).exemptFrom(allResources),
	newSpec(91, "hdel", newHashHandler(runHDel)).markNonGrowing().withEffects(describeElements(typeHash, elementDeleted, 1)).exemptFrom(allResources),
	newSpec(92, "hincrby", runHIncrBy).withEffects(describeIncrement(spec.MaxIntegerBytes)).exemptFrom(allResources),
	newSpec(93, "hincrbyfloat", runHIncrByFloat).withEffects(describeIncrement(maxFloatBytes)).exemptFrom(allResources),
	newSpec(94, "hscan", runHScan).markScanning().withNameScope(typeHash).exemptFrom(clusterTime | extraDiskSpace),
	newSpec(95, "hexpire", newHExpireHandler("ex")).markNonGrowing().withEffects(describeHExpire("ex")).exemptFrom(extraDiskSpace | replyMemory),
	newSpec(96, "hpexpire", newHExpireHandler("px")).markNonGrowing().withEffects(describeHExpire("px")).exemptFrom(extraDiskSpace | replyMemory),
	newSpec(97, "hexpireat", newHExpireHandler("exat")).markNonGrowing().withEffects(describeHExpire("exat")).exemptFrom(allResources),
	newSpec(98, "hpexpireat", newHExpireHandler("pxat")).markNonGrowing().withEffects(describeHExpire("pxat")).exemptFrom(allResources),
	newSpec(99, "httl", newHTTLHandler("ex")).withElementScope(typeHash).exemptFrom(allResources),
	newSpec(100, "hpttl", newHTTLHandler("px")).withElementScope(typeHash).exemptFrom(allResources),
	newSpec(101, "hexpiretime", newHTTLHandler("exat")).withElementScope(typeHash).exemptFrom(allResources),
	newSpec(102, "hpexpiretime", newHTTLHandler("pxat")).withElementScope(typeHash).exemptFrom(allResources),
	newSpec(103, "hpersist", runHPersist).markNonGrowing().withEffects(describeFields(elementPut)).exemptFrom(allResources),
	newSpec(104, "hsetex", runHSetEx).withEffects(describeFieldOptions(hsetExKeywords, 2)).exemptFrom(extraDiskSpace | replyMemory),
	newSpec(105, "hgetex", runHGetEx).markNonGrowing().withEffects(describeFieldOptions(getExKeywords, 1)).exemptFrom(extraDiskSpace),
	newSpec(106, "hgetdel", runHGetDel).markNonGrowing().withEffects(describeFields(elementDeleted)).exemptFrom(clusterTime | extraDiskSpace),

	newSpec(opcodeXAdd, "xadd", runXAdd).withEffects(describeXAdd).exemptFrom(extraDiskSpace | replyMemory),
	newSpec(113, "xrange", runXRange).markScanning().withElementScope(typeStream).exemptFrom(clusterTime | extraDiskSpace),
	newSpec(114, "xrevrange", runXRevRange).markScanning().withElementScope(typeStream).exemptFrom(clusterTime | extraDiskSpace),
	newSpec(115, "xlen", runXLen).exemptFrom(allResources),
	newSpec(116, "xdel", runXDel).markScanning().markNonGrowing().withEffects(describeXDel).exemptFrom(allResources),
	newSpec(117, "xtrim", runXTrim).markScanning().markNonGrowing().withEffects(describeXTrim).exemptFrom(allResources),
	newSpec(118, "xinfo", runXInfo).markScanning().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(121, "xsetid", runXSetID).exemptFrom(allResources),
	newSpec(122, "xgroup", runXGroup).markScanning().exemptFrom(extraDiskSpace | replyMemory),
	newSpec(opcodeXReadGroup, "xreadgroup", runXReadGroup).markScanning(),
	newSpec(124, "xack", runXAck).markNonGrowing().withEffects(describeGroupWrite).exemptFrom(allResources),
	newSpec(125, "xpending", runXPending).markScanning().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(126, "xclaim", runXClaim).markScanning().withEffects(describeGroupWrite),
	newSpec(127, "xautoclaim", runXAutoClaim).markScanning().withEffects(describeGroupWrite),

	newSpec(128, "sadd", newSetHandler(runSAdd)).withEffects(describeElements(typeSet, elementPut, 1)).exemptFrom(allResources),
	newSpec(129, "srem", newSetHandler(runHDel)).markNonGrowing().withEffects(describeElements(typeSet, elementDeleted, 1)).exemptFrom(allResources),
	newSpec(130, "sismember", newSetHandler(runHExists)).withElementScope(typeSet).exemptFrom(allResources),
	newSpec(131, "smismember", newSetHandler(runSMIsMember)).withElementScope(typeSet).exemptFrom(allResources),
	newSpec(132, "scard", newSetHandler(runHLen)).withElementScope(typeSet).exemptFrom(allResources),
	newSpec(133, "smembers", newSetHandler(runSMembers)).markScanning().withElementScope(typeSet).exemptFrom(clusterTime | extraDiskSpace),
	newSpec(134, "sscan", runSScan).markScanning().withNameScope(typeSet).exemptFrom(clusterTime | extraDiskSpace),
	newSpec(135, "smove", runSMove).exemptFrom(allResources),
	newSpec(136, "spop", runSPop).markScanning().markNonGrowing().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(137, "srandmember", runSRandMember).markScanning().withScope(scopeVersion).exemptFrom(clusterTime | extraDiskSpace),
	newSpec(138, "sunion", newSetAlgebraHandler(operationUnion)).markScanning().withNameScope(typeSet).exemptFrom(clusterTime | extraDiskSpace),
	newSpec(139, "sinter", newSetAlgebraHandler(operationIntersection)).markScanning().withNameScope(typeSet).exemptFrom(clusterTime | extraDiskSpace),
	newSpec(140, "sdiff", newSetAlgebraHandler(operationDifference)).markScanning().withNameScope(typeSet).exemptFrom(clusterTime | extraDiskSpace),
	newSpec(141, "sunionstore", newSetStoreHandler(operationUnion)).markScanning().exemptFrom(clusterTime | replyMemory),
	newSpec(142, "sinterstore", newSetStoreHandler(operationIntersection)).markScanning().exemptFrom(clusterTime | replyMemory),
	newSpec(143, "sdiffstore", newSetStoreHandler(operationDifference)).markScanning().exemptFrom(clusterTime | replyMemory),
	newSpec(144, "sintercard", runSInterCard).markScanning().withNameScope(typeSet).exemptFrom(clusterTime | extraDiskSpace),

	newSpec(160, "zadd", runZAdd).withEffects(describeZAdd).exemptFrom(allResources),
	newSpec(161, "zincrby", runZIncrBy).withEffects(describeZAdd).exemptFrom(allResources),
	newSpec(162, "zrem", newSortedSetHandler(runZRem)).markNonGrowing().withEffects(describeElements(typeSortedSet, elementDeleted, 1)).exemptFrom(allResources),
	newSpec(163, "zcard", newSortedSetHandler(runZCard)).withElementScope(typeSortedSet).exemptFrom(allResources),
	newSpec(164, "zscore", newSortedSetHandler(runZScore)).withElementScope(typeSortedSet).exemptFrom(allResources),
	newSpec(165, "zmscore", newSortedSetHandler(runZMScore)).withElementScope(typeSortedSet).exemptFrom(allResources),
	newSpec(166, "zrank", newZRankHandler(false)).exemptFrom(allResources),
	newSpec(167, "zrevrank", newZRankHandler(true)).exemptFrom(allResources),
	newSpec(168, "zscan", runZScan).markScanning().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(169, "zpopmin", newZPopHandler(false)).markScanning().markNonGrowing().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(170, "zpopmax", newZPopHandler(true)).markScanning().markNonGrowing().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(171, "zrange", newRangeHandler(rangeByOptions, false, runZRange)).markScanning().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(172, "zrevrange", newRangeHandler(rangeByRank, true, runZRange)).markScanning().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(173, "zrangebyscore", newRangeHandler(rangeByScore, false, runZRange)).markScanning().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(174, "zrevrangebyscore", newRangeHandler(rangeByScore, true, runZRange)).markScanning().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(175, "zrangebylex", newRangeHandler(rangeByName, false, runZRange)).markScanning().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(176, "zrevrangebylex", newRangeHandler(rangeByName, true, runZRange)).markScanning().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(177, "zcount", newRangeHandler(rangeByScore, false, runZCount)).exemptFrom(allResources),
	newSpec(178, "zlexcount", newRangeHandler(rangeByName, false, runZCount)).exemptFrom(allResources),
	newSpec(179, "zremrangebyrank", newRangeHandler(rangeByRank, false, runZRemRange)).markScanning().markNonGrowing().exemptFrom(allResources),
	newSpec(180, "zremrangebyscore", newRangeHandler(rangeByScore, false, runZRemRange)).markScanning().markNonGrowing().exemptFrom(allResources),
	newSpec(181, "zremrangebylex", newRangeHandler(rangeByName, false, runZRemRange)).markScanning().markNonGrowing().exemptFrom(allResources),
	newSpec(182, "zunion", newSortedAlgebraHandler(operationUnion)).markScanning().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(183, "zinter", newSortedAlgebraHandler(operationIntersection)).markScanning().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(184, "zdiff", newSortedAlgebraHandler(operationDifference)).markScanning().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(185, "zunionstore", newSortedStoreHandler(operationUnion)).markScanning().exemptFrom(clusterTime | replyMemory),
	newSpec(186, "zinterstore", newSortedStoreHandler(operationIntersection)).markScanning().exemptFrom(clusterTime | replyMemory),
	newSpec(187, "zdiffstore", newSortedStoreHandler(operationDifference)).markScanning().exemptFrom(clusterTime | replyMemory),
	newSpec(188, "zmpop", runMultiKeyPop).markPop(typeSortedSet).markScanning().markNonGrowing().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(189, "bzpopmin", newSinglePopHandler(false)).markPop(typeSortedSet).markNonGrowing().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(190, "bzpopmax", newSinglePopHandler(true)).markPop(typeSortedSet).markNonGrowing().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(191, "bzmpop", newBlockingHandler(runMultiKeyPop)).markPop(typeSortedSet).markScanning().markNonGrowing().exemptFrom(clusterTime | extraDiskSpace),

	newSpec(192, "lpush", newPushHandler(listHead, true)).withEffects(describeListWrite).exemptFrom(allResources),
	newSpec(193, "rpush", newPushHandler(listTail, true)).withEffects(describeListWrite).exemptFrom(allResources),
	newSpec(194, "lpushx", newPushHandler(listHead, false)).withEffects(describeListWrite).exemptFrom(allResources),
	newSpec(195, "rpushx", newPushHandler(listTail, false)).withEffects(describeListWrite).exemptFrom(allResources),
	newSpec(196, "lpop", newPopHandler(listHead)).markScanning().markNonGrowing().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(197, "rpop", newPopHandler(listTail)).markScanning().markNonGrowing().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(198, "lmpop", runMultiKeyPop).markPop(typeList).markScanning().markNonGrowing().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(199, "llen", runLLen).exemptFrom(allResources),
	newSpec(200, "lrange", runLRange).markScanning().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(201, "lindex", runLIndex).exemptFrom(clusterTime | extraDiskSpace),
	newSpec(202, "lset", runLSet).withEffects(describeListWrite).exemptFrom(allResources),
	newSpec(203, "linsert", runLInsert).markScanning().withEffects(describeListWrite).exemptFrom(allResources),
	newSpec(204, "lrem", runLRem).markScanning().markNonGrowing().exemptFrom(allResources),
	newSpec(205, "ltrim", runLTrim).markScanning().markNonGrowing().exemptFrom(allResources),
	newSpec(206, "lpos", runLPos).markScanning().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(207, "lmove", runLMove).exemptFrom(clusterTime | extraDiskSpace),
	newSpec(208, "rpoplpush", runRPopLPush).exemptFrom(clusterTime | extraDiskSpace),
	newSpec(209, "blpop", newSinglePopHandler(false)).markPop(typeList).markNonGrowing().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(210, "brpop", newSinglePopHandler(true)).markPop(typeList).markNonGrowing().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(211, "blmpop", newBlockingHandler(runMultiKeyPop)).markPop(typeList).markScanning().markNonGrowing().exemptFrom(clusterTime | extraDiskSpace),
	newSpec(212, "blmove", newBlockingHandler(runLMove)).markPop(typeList).exemptFrom(clusterTime | extraDiskSpace),
	newSpec(213, "brpoplpush", newBlockingHandler(runRPopLPush)).markPop(typeList).exemptFrom(clusterTime | extraDiskSpace),

	newSpec(opcodeEval, "eval", nil).markScanning(),
	newSpec(opcodeEvalReadOnly, "eval_ro", nil).markScanning().exemptFrom(extraDiskSpace),
	newSpec(242, "evalsha", nil).markScanning(),
	newSpec(243, "evalsha_ro", nil).markScanning().exemptFrom(extraDiskSpace),
	newSpec(246, "time", runTime).exemptFrom(extraDiskSpace | replyMemory),
	newSpec(247, "dbsize", runDBSize).markScanning().withScope(scopeExistence).exemptFrom(clusterTime | extraDiskSpace),
	newSpec(248, "memory", runMemory).markScanning().exemptFrom(clusterTime | extraDiskSpace),
}

var internalSpecs = []*Spec{
	newInternalSpec(opcodeCheckVersion, spec.Command{Name: "check version", Arity: 3, FirstKey: 1, LastKey: 1, KeyStep: 1}, runCondition).withScope(scopeVersion).exemptFrom(allResources),
	newInternalSpec(opcodeLiteral, spec.Command{Name: "literal", Arity: -2}, runLiteral).exemptFrom(clusterTime | extraDiskSpace),
	newInternalSpec(opcodeMarkWatch, spec.Command{Name: "mark watch", Arity: -1, Write: true}, runMarkWatch).markNonGrowing().exemptFrom(allResources),
	newInternalSpec(opcodeCheckWatchMark, spec.Command{Name: "check watch mark", Arity: -1}, runCondition).exemptFrom(allResources),
	publishSpec.exemptFrom(allResources), shardPublishSpec.exemptFrom(allResources), probeSpec.exemptFrom(allResources),
}

var specsByOpcode, specsByName = indexSpecs()

func indexSpecs() (byOpcode [256]*Spec, byName map[string]*Spec) {
	byName = make(map[string]*Spec)
	for _, spec := range publicSpecs {
		byName[spec.Name] = spec
	}
	for _, spec := range slices.Concat(publicSpecs, internalSpecs) {
		byOpcode[spec.opcode] = spec
	}
	return byOpcode, byName
}

// ListSpecs returns every command that runs in a shard. Callers must not modify the result.
func ListSpecs() []*Spec { return publicSpecs }

// FindSpec returns the command of the given name, in any case, or nil.
func FindSpec(name []byte) *Spec { return spec.FindByName(specsByName, name) }
