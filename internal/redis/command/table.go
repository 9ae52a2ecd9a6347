package command

import (
	"slices"

	"sunkv/internal/redis/spec"
)

// handler executes a command whose arity is valid. arguments excludes the command's name.
type handler func(e *execution, arguments [][]byte) error

// Spec adds the implementation to a command that runs in a shard.
type Spec struct {
	spec.Command

	opcode byte
	run    handler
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
	newSpec(opcodeOnce, "once", runCondition).markNonGrowing(),
	newSpec(opcodeRequire, "require", runCondition),
	newSpec(opcodeWatch, "watch", runWatch).withScope(scopeVersion),
	newSpec(opcodeScan, "scan", runScan).markScanning().withScope(scopeExistence),
	newSpec(opcodeXRead, "xread", runXRead).markScanning().withElementScope(typeStream),

	newSpec(16, "del", runDel).markNonGrowing(),
	newSpec(17, "unlink", runDel).markNonGrowing(),
	newSpec(18, "exists", runExists).withScope(scopeExistence),
	newSpec(19, "type", runType).withScope(scopeExistence),
	newSpec(20, "rename", runRename),
	newSpec(21, "renamenx", runRenameNX),
	newSpec(22, "expire", newExpireHandler("ex")).markNonGrowing().withEffects(describeExpire("ex")),
	newSpec(23, "pexpire", newExpireHandler("px")).markNonGrowing().withEffects(describeExpire("px")),
	newSpec(24, "expireat", newExpireHandler("exat")).markNonGrowing().withEffects(describeExpire("exat")),
	newSpec(25, "pexpireat", newExpireHandler("pxat")).markNonGrowing().withEffects(describeExpire("pxat")),
	newSpec(26, "ttl", newTTLHandler("ex")).withScope(scopeExpiry),
	newSpec(27, "pttl", newTTLHandler("px")).withScope(scopeExpiry),
	newSpec(28, "expiretime", newTTLHandler("exat")).withScope(scopeExpiry),
	newSpec(29, "pexpiretime", newTTLHandler("pxat")).withScope(scopeExpiry),
	newSpec(30, "persist", runPersist).markNonGrowing().withEffects(describePersist),

	newSpec(48, "get", runGet),
	newSpec(49, "set", runSet),
	newSpec(50, "mget", runMGet),
	newSpec(51, "mset", runMSet),
	newSpec(52, "msetnx", runMSetNX),
	newSpec(53, "setnx", runMSetNX),
	newSpec(54, "setex", runSetEx),
	newSpec(55, "psetex", runPSetEx),
	newSpec(56, "getset", runGetSet),
	newSpec(57, "getdel", runGetDel).markNonGrowing(),
	newSpec(58, "getex", runGetEx).markNonGrowing(),
	newSpec(59, "delifeq", runDelIfEq).markNonGrowing(),
	newSpec(60, "incr", runIncr),
	newSpec(61, "decr", runDecr),
	newSpec(62, "incrby", runIncrBy),
	newSpec(63, "decrby", runDecrBy),
	newSpec(64, "incrbyfloat", runIncrByFloat),
	newSpec(65, "append", runAppend),
	newSpec(66, "strlen", runStrLen),
	newSpec(67, "getrange", runGetRange),
	newSpec(68, "setrange", runSetRange),

	newSpec(80, "hset", runHSet).withEffects(describeElements(typeHash, elementPut, 2)),
	newSpec(81, "hmset", runHMSet).withEffects(describeElements(typeHash, elementPut, 2)),
	newSpec(82, "hsetnx", newHashHandler(runHSetNX)).withEffects(describeElements(typeHash, elementPut, 2)),
	newSpec(83, "hget", newHashHandler(runHGet)).withElementScope(typeHash),
	newSpec(84, "hmget", newHashHandler(runHMGet)).withElementScope(typeHash),
	newSpec(85, "hgetall", newHashHandler(runHGetAll)).markScanning(),
	newSpec(86, "hkeys", newHashHandler(runHKeys)).markScanning().withNameScope(typeHash),
	newSpec(87, "hvals", newHashHandler(runHVals)).markScanning(),
	newSpec(88, "hlen", newHashHandler(runHLen)).withElementScope(typeHash),
	newSpec(89, "hexists", newHashHandler(runHExists)).withElementScope(typeHash),
	newSpec(90, "hstrlen", newHashHandler(runHStrLen)).withElementScope(typeHash),
	newSpec(91, "hdel", newHashHandler(runHDel)).markNonGrowing().withEffects(describeElements(typeHash, elementDeleted, 1)),
	newSpec(92, "hincrby", runHIncrBy).withEffects(describeIncrement(spec.MaxIntegerBytes)),
	newSpec(93, "hincrbyfloat", runHIncrByFloat).withEffects(describeIncrement(maxFloatBytes)),
	newSpec(94, "hscan", runHScan).markScanning().withNameScope(typeHash),
	newSpec(95, "hexpire", newHExpireHandler("ex")).markNonGrowing().withEffects(describeHExpire("ex")),
	newSpec(96, "hpexpire", newHExpireHandler("px")).markNonGrowing().withEffects(describeHExpire("px")),
	newSpec(97, "hexpireat", newHExpireHandler("exat")).markNonGrowing().withEffects(describeHExpire("exat")),
	newSpec(98, "hpexpireat", newHExpireHandler("pxat")).markNonGrowing().withEffects(describeHExpire("pxat")),
	newSpec(99, "httl", newHTTLHandler("ex")).withElementScope(typeHash),
	newSpec(100, "hpttl", newHTTLHandler("px")).withElementScope(typeHash),
	newSpec(101, "hexpiretime", newHTTLHandler("exat")).withElementScope(typeHash),
	newSpec(102, "hpexpiretime", newHTTLHandler("pxat")).withElementScope(typeHash),
	newSpec(103, "hpersist", runHPersist).markNonGrowing().withEffects(describeFields(elementPut)),
	newSpec(104, "hsetex", runHSetEx).withEffects(describeFieldOptions(hsetExKeywords, 2)),
	newSpec(105, "hgetex", runHGetEx).markNonGrowing().withEffects(describeFieldOptions(getExKeywords, 1)),
	newSpec(106, "hgetdel", runHGetDel).markNonGrowing().withEffects(describeFields(elementDeleted)),

	newSpec(opcodeXAdd, "xadd", runXAdd).withEffects(describeXAdd),
	newSpec(113, "xrange", runXRange).markScanning().withElementScope(typeStream),
	newSpec(114, "xrevrange", runXRevRange).markScanning().withElementScope(typeStream),
	newSpec(115, "xlen", runXLen),
	newSpec(116, "xdel", runXDel).markScanning().markNonGrowing().withEffects(describeXDel),
	newSpec(117, "xtrim", runXTrim).markScanning().markNonGrowing().withEffects(describeXTrim),
	newSpec(118, "xinfo", runXInfo).markScanning(),
	newSpec(121, "xsetid", runXSetID),
	newSpec(122, "xgroup", runXGroup).markScanning(),
	newSpec(opcodeXReadGroup, "xreadgroup", runXReadGroup).markScanning(),
	newSpec(124, "xack", runXAck).markNonGrowing().withEffects(describeGroupWrite),
	newSpec(125, "xpending", runXPending).markScanning(),
	newSpec(126, "xclaim", runXClaim).markScanning().withEffects(describeGroupWrite),
	newSpec(127, "xautoclaim", runXAutoClaim).markScanning().withEffects(describeGroupWrite),

	newSpec(128, "sadd", newSetHandler(runSAdd)).withEffects(describeElements(typeSet, elementPut, 1)),
	newSpec(129, "srem", newSetHandler(runHDel)).markNonGrowing().withEffects(describeElements(typeSet, elementDeleted, 1)),
	newSpec(130, "sismember", newSetHandler(runHExists)).withElementScope(typeSet),
	newSpec(131, "smismember", newSetHandler(runSMIsMember)).withElementScope(typeSet),
	newSpec(132, "scard", newSetHandler(runHLen)).withElementScope(typeSet),
	newSpec(133, "smembers", newSetHandler(runSMembers)).markScanning().withElementScope(typeSet),
	newSpec(134, "sscan", runSScan).markScanning().withNameScope(typeSet),
	newSpec(135, "smove", runSMove),
	newSpec(136, "spop", runSPop).markScanning().markNonGrowing(),
	newSpec(137, "srandmember", runSRandMember).markScanning().withScope(scopeVersion),
	newSpec(138, "sunion", newSetAlgebraHandler(operationUnion)).markScanning().withNameScope(typeSet),
	newSpec(139, "sinter", newSetAlgebraHandler(operationIntersection)).markScanning().withNameScope(typeSet),
	newSpec(140, "sdiff", newSetAlgebraHandler(operationDifference)).markScanning().withNameScope(typeSet),
	newSpec(141, "sunionstore", newSetStoreHandler(operationUnion)).markScanning(),
	newSpec(142, "sinterstore", newSetStoreHandler(operationIntersection)).markScanning(),
	newSpec(143, "sdiffstore", newSetStoreHandler(operationDifference)).markScanning(),
	newSpec(144, "sintercard", runSInterCard).markScanning().withNameScope(typeSet),

	newSpec(160, "zadd", runZAdd).withEffects(describeZAdd),
	newSpec(161, "zincrby", runZIncrBy).withEffects(describeZAdd),
	newSpec(162, "zrem", newSortedSetHandler(runZRem)).markNonGrowing().withEffects(describeElements(typeSortedSet, elementDeleted, 1)),
	newSpec(163, "zcard", newSortedSetHandler(runZCard)).withElementScope(typeSortedSet),
	newSpec(164, "zscore", newSortedSetHandler(runZScore)).withElementScope(typeSortedSet),
	newSpec(165, "zmscore", newSortedSetHandler(runZMScore)).withElementScope(typeSortedSet),
	newSpec(166, "zrank", newZRankHandler(false)),
	newSpec(167, "zrevrank", newZRankHandler(true)),
	newSpec(168, "zscan", runZScan).markScanning(),
	newSpec(169, "zpopmin", newZPopHandler(false)).markScanning().markNonGrowing(),
	newSpec(170, "zpopmax", newZPopHandler(true)).markScanning().markNonGrowing(),
	newSpec(171, "zrange", newRangeHandler(rangeByOptions, false, runZRange)).markScanning(),
	newSpec(172, "zrevrange", newRangeHandler(rangeByRank, true, runZRange)).markScanning(),
	newSpec(173, "zrangebyscore", newRangeHandler(rangeByScore, false, runZRange)).markScanning(),
	newSpec(174, "zrevrangebyscore", newRangeHandler(rangeByScore, true, runZRange)).markScanning(),
	newSpec(175, "zrangebylex", newRangeHandler(rangeByName, false, runZRange)).markScanning(),
	newSpec(176, "zrevrangebylex", newRangeHandler(rangeByName, true, runZRange)).markScanning(),
	newSpec(177, "zcount", newRangeHandler(rangeByScore, false, runZCount)),
	newSpec(178, "zlexcount", newRangeHandler(rangeByName, false, runZCount)),
	newSpec(179, "zremrangebyrank", newRangeHandler(rangeByRank, false, runZRemRange)).markScanning().markNonGrowing(),
	newSpec(180, "zremrangebyscore", newRangeHandler(rangeByScore, false, runZRemRange)).markScanning().markNonGrowing(),
	newSpec(181, "zremrangebylex", newRangeHandler(rangeByName, false, runZRemRange)).markScanning().markNonGrowing(),
	newSpec(182, "zunion", newSortedAlgebraHandler(operationUnion)).markScanning(),
	newSpec(183, "zinter", newSortedAlgebraHandler(operationIntersection)).markScanning(),
	newSpec(184, "zdiff", newSortedAlgebraHandler(operationDifference)).markScanning(),
	newSpec(185, "zunionstore", newSortedStoreHandler(operationUnion)).markScanning(),
	newSpec(186, "zinterstore", newSortedStoreHandler(operationIntersection)).markScanning(),
	newSpec(187, "zdiffstore", newSortedStoreHandler(operationDifference)).markScanning(),
	newSpec(188, "zmpop", runMultiKeyPop).markPop(typeSortedSet).markScanning().markNonGrowing(),
	newSpec(189, "bzpopmin", newSinglePopHandler(false)).markPop(typeSortedSet).markNonGrowing(),
	newSpec(190, "bzpopmax", newSinglePopHandler(true)).markPop(typeSortedSet).markNonGrowing(),
	newSpec(191, "bzmpop", newBlockingHandler(runMultiKeyPop)).markPop(typeSortedSet).markScanning().markNonGrowing(),

	newSpec(192, "lpush", newPushHandler(listHead, true)).withEffects(describeListWrite),
	newSpec(193, "rpush", newPushHandler(listTail, true)).withEffects(describeListWrite),
	newSpec(194, "lpushx", newPushHandler(listHead, false)).withEffects(describeListWrite),
	newSpec(195, "rpushx", newPushHandler(listTail, false)).withEffects(describeListWrite),
	newSpec(196, "lpop", newPopHandler(listHead)).markScanning().markNonGrowing(),
	newSpec(197, "rpop", newPopHandler(listTail)).markScanning().markNonGrowing(),
	newSpec(198, "lmpop", runMultiKeyPop).markPop(typeList).markScanning().markNonGrowing(),
	newSpec(199, "llen", runLLen),
	newSpec(200, "lrange", runLRange).markScanning(),
	newSpec(201, "lindex", runLIndex),
	newSpec(202, "lset", runLSet).withEffects(describeListWrite),
	newSpec(203, "linsert", runLInsert).markScanning().withEffects(describeListWrite),
	newSpec(204, "lrem", runLRem).markScanning().markNonGrowing(),
	newSpec(205, "ltrim", runLTrim).markScanning().markNonGrowing(),
	newSpec(206, "lpos", runLPos).markScanning(),
	newSpec(207, "lmove", runLMove),
	newSpec(208, "rpoplpush", runRPopLPush),
	newSpec(209, "blpop", newSinglePopHandler(false)).markPop(typeList).markNonGrowing(),
	newSpec(210, "brpop", newSinglePopHandler(true)).markPop(typeList).markNonGrowing(),
	newSpec(211, "blmpop", newBlockingHandler(runMultiKeyPop)).markPop(typeList).markScanning().markNonGrowing(),
	newSpec(212, "blmove", newBlockingHandler(runLMove)).markPop(typeList),
	newSpec(213, "brpoplpush", newBlockingHandler(runRPopLPush)).markPop(typeList),

	newSpec(opcodeEval, "eval", nil).markScanning(),
	newSpec(opcodeEvalReadOnly, "eval_ro", nil).markScanning(),
	newSpec(242, "evalsha", nil).markScanning(),
	newSpec(243, "evalsha_ro", nil).markScanning(),
	newSpec(246, "time", runTime),
	newSpec(247, "dbsize", runDBSize).markScanning().withScope(scopeExistence),
	newSpec(248, "memory", runMemory).markScanning(),
}

var internalSpecs = []*Spec{
	newInternalSpec(opcodeCheckVersion, spec.Command{Name: "check version", Arity: 3, FirstKey: 1, LastKey: 1, KeyStep: 1}, runCondition).withScope(scopeVersion),
	newInternalSpec(opcodeLiteral, spec.Command{Name: "literal", Arity: 2}, runLiteral),
	newInternalSpec(opcodeMarkWatch, spec.Command{Name: "mark watch", Arity: -1, Write: true}, runMarkWatch).markNonGrowing(),
	newInternalSpec(opcodeCheckWatchMark, spec.Command{Name: "check watch mark", Arity: -1}, runCondition),
	publishSpec, shardPublishSpec, probeSpec,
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
