package command

import (
	"slices"

	"sunkv/internal/version"
)

// handler executes a command whose arity is valid. arguments excludes the command's name.
type handler func(e *execution, arguments [][]byte) error

// Spec describes a command that runs in a shard.
type Spec struct {
	// Name is in lowercase.
	Name string
	// Arity counts the name and the arguments. A negative value is a minimum.
	Arity int
	Write bool
	// FirstKey, LastKey and KeyStep locate the keys as in the reply to COMMAND: the name has index 0, and a negative
	// LastKey counts from the end. They are 0 if the options determine the keys.
	FirstKey, LastKey, KeyStep int
	// MinVersion is the cluster version from which clients may send the command, or 0 if it predates version 6.
	MinVersion version.Number

	opcode byte
	run    handler
	// isScanning reports that the command's cost depends on the size of a collection.
	isScanning bool
	// isNonGrowing reports that a write stores no new user data, and so is allowed on a nearly full disk.
	isNonGrowing bool
	// hasKeyCount reports that the number of source keys precedes them, and follows the target key of a write.
	hasKeyCount bool
	// describe is nil for a write that may change its keys in any way.
	describe effectDescriber
	// scope is that of a read, and elementKind the type that it expects with scopeElements and scopeNames.
	scope       readScope
	elementKind objectType
}

// AcceptsCount reports whether wordCount, which includes the name, satisfies the arity.
func (s *Spec) AcceptsCount(wordCount int) bool {
	return wordCount == s.Arity || s.Arity < 0 && wordCount >= -s.Arity
}

// HasKeyCount reports whether an argument gives the number of keys.
func (s *Spec) HasKeyCount() bool { return s.hasKeyCount }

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
	opcodeSInterCard     = 144
)

// keyLayout is FirstKey, LastKey and KeyStep.
type keyLayout [3]int

var (
	noFixedKey = keyLayout{}
	oneKey     = keyLayout{1, 1, 1}
	twoKeys    = keyLayout{1, 2, 1}
	allKeys    = keyLayout{1, -1, 1}
	keyPairs   = keyLayout{1, -1, 2}
)

func newReadSpec(opcode byte, name string, arity int, keys keyLayout, run handler) *Spec {
	return &Spec{Name: name, Arity: arity, FirstKey: keys[0], LastKey: keys[1], KeyStep: keys[2], opcode: opcode, run: run}
}

func newWriteSpec(opcode byte, name string, arity int, keys keyLayout, run handler) *Spec {
	spec := newReadSpec(opcode, name, arity, keys, run)
	spec.Write = true
	return spec
}

// WithMinVersion sets MinVersion in the table's entry of a new command.
func (s *Spec) WithMinVersion(minVersion version.Number) *Spec {
	s.MinVersion = minVersion
	return s
}

func (s *Spec) markScanning() *Spec {
	s.isScanning = true
	return s
}

func (s *Spec) markNonGrowing() *Spec {
	s.isNonGrowing = true
	return s
}

func (s *Spec) markKeyCount() *Spec {
	s.hasKeyCount = true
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
	newWriteSpec(opcodeOnce, "once", 3, oneKey, runCondition).markNonGrowing(),
	newReadSpec(opcodeRequire, "require", -3, oneKey, runCondition),
	newReadSpec(opcodeWatch, "watch", -2, allKeys, runWatch).withScope(scopeVersion),
	newReadSpec(opcodeScan, "scan", -2, noFixedKey, runScan).markScanning().withScope(scopeExistence),
	newReadSpec(opcodeXRead, "xread", -4, noFixedKey, runXRead).markScanning().withElementScope(typeStream),

	newWriteSpec(16, "del", -2, allKeys, runDel).markNonGrowing(),
	newWriteSpec(17, "unlink", -2, allKeys, runDel).markNonGrowing(),
	newReadSpec(18, "exists", -2, allKeys, runExists).withScope(scopeExistence),
	newReadSpec(19, "type", 2, oneKey, runType).withScope(scopeExistence),
	newWriteSpec(20, "rename", 3, twoKeys, runRename),
	newWriteSpec(21, "renamenx", 3, twoKeys, runRenameNX),
	newWriteSpec(22, "expire", -3, oneKey, newExpireHandler("ex")).markNonGrowing().withEffects(describeExpire("ex")),
	newWriteSpec(23, "pexpire", -3, oneKey, newExpireHandler("px")).markNonGrowing().withEffects(describeExpire("px")),
	newWriteSpec(24, "expireat", -3, oneKey, newExpireHandler("exat")).markNonGrowing().withEffects(describeExpire("exat")),
	newWriteSpec(25, "pexpireat", -3, oneKey, newExpireHandler("pxat")).markNonGrowing().withEffects(describeExpire("pxat")),
	newReadSpec(26, "ttl", 2, oneKey, newTTLHandler("ex")).withScope(scopeExpiry),
	newReadSpec(27, "pttl", 2, oneKey, newTTLHandler("px")).withScope(scopeExpiry),
	newReadSpec(28, "expiretime", 2, oneKey, newTTLHandler("exat")).withScope(scopeExpiry),
	newReadSpec(29, "pexpiretime", 2, oneKey, newTTLHandler("pxat")).withScope(scopeExpiry),
	newWriteSpec(30, "persist", 2, oneKey, runPersist).markNonGrowing().withEffects(describePersist),

	newReadSpec(48, "get", 2, oneKey, runGet),
	newWriteSpec(49, "set", -3, oneKey, runSet),
	newReadSpec(50, "mget", -2, allKeys, runMGet),
	newWriteSpec(51, "mset", -3, keyPairs, runMSet),
	newWriteSpec(52, "msetnx", -3, keyPairs, runMSetNX),
	newWriteSpec(53, "setnx", 3, oneKey, runMSetNX),
	newWriteSpec(54, "setex", 4, oneKey, runSetEx),
	newWriteSpec(55, "psetex", 4, oneKey, runPSetEx),
	newWriteSpec(56, "getset", 3, oneKey, runGetSet),
	newWriteSpec(57, "getdel", 2, oneKey, runGetDel).markNonGrowing(),
	newWriteSpec(58, "getex", -2, oneKey, runGetEx).markNonGrowing(),
	newWriteSpec(59, "delifeq", 3, oneKey, runDelIfEq).markNonGrowing(),
	newWriteSpec(60, "incr", 2, oneKey, runIncr),
	newWriteSpec(61, "decr", 2, oneKey, runDecr),
	newWriteSpec(62, "incrby", 3, oneKey, runIncrBy),
	newWriteSpec(63, "decrby", 3, oneKey, runDecrBy),
	newWriteSpec(64, "incrbyfloat", 3, oneKey, runIncrByFloat),
	newWriteSpec(65, "append", 3, oneKey, runAppend),
	newReadSpec(66, "strlen", 2, oneKey, runStrLen),
	newReadSpec(67, "getrange", 4, oneKey, runGetRange),
	newWriteSpec(68, "setrange", 4, oneKey, runSetRange),

	newWriteSpec(80, "hset", -4, oneKey, runHSet).withEffects(describeElements(typeHash, elementPut, 2)),
	newWriteSpec(81, "hmset", -4, oneKey, runHMSet).withEffects(describeElements(typeHash, elementPut, 2)),
	newWriteSpec(82, "hsetnx", 4, oneKey, newHashHandler(runHSetNX)).withEffects(describeElements(typeHash, elementPut, 2)),
	newReadSpec(83, "hget", 3, oneKey, newHashHandler(runHGet)).withElementScope(typeHash),
	newReadSpec(84, "hmget", -3, oneKey, newHashHandler(runHMGet)).withElementScope(typeHash),
	newReadSpec(85, "hgetall", 2, oneKey, newHashHandler(runHGetAll)).markScanning(),
	newReadSpec(86, "hkeys", 2, oneKey, newHashHandler(runHKeys)).markScanning().withNameScope(typeHash),
	newReadSpec(87, "hvals", 2, oneKey, newHashHandler(runHVals)).markScanning(),
	newReadSpec(88, "hlen", 2, oneKey, newHashHandler(runHLen)).withElementScope(typeHash),
	newReadSpec(89, "hexists", 3, oneKey, newHashHandler(runHExists)).withElementScope(typeHash),
	newReadSpec(90, "hstrlen", 3, oneKey, newHashHandler(runHStrLen)).withElementScope(typeHash),
	newWriteSpec(91, "hdel", -3, oneKey, newHashHandler(runHDel)).markNonGrowing().withEffects(describeElements(typeHash, elementDeleted, 1)),
	newWriteSpec(92, "hincrby", 4, oneKey, runHIncrBy).withEffects(describeIncrement(maxIntegerBytes)),
	newWriteSpec(93, "hincrbyfloat", 4, oneKey, runHIncrByFloat).withEffects(describeIncrement(maxFloatBytes)),
	newReadSpec(94, "hscan", -3, oneKey, runHScan).markScanning().withNameScope(typeHash),
	newWriteSpec(95, "hexpire", -6, oneKey, newHExpireHandler("ex")).markNonGrowing().withEffects(describeHExpire("ex")),
	newWriteSpec(96, "hpexpire", -6, oneKey, newHExpireHandler("px")).markNonGrowing().withEffects(describeHExpire("px")),
	newWriteSpec(97, "hexpireat", -6, oneKey, newHExpireHandler("exat")).markNonGrowing().withEffects(describeHExpire("exat")),
	newWriteSpec(98, "hpexpireat", -6, oneKey, newHExpireHandler("pxat")).markNonGrowing().withEffects(describeHExpire("pxat")),
	newReadSpec(99, "httl", -5, oneKey, newHTTLHandler("ex")).withElementScope(typeHash),
	newReadSpec(100, "hpttl", -5, oneKey, newHTTLHandler("px")).withElementScope(typeHash),
	newReadSpec(101, "hexpiretime", -5, oneKey, newHTTLHandler("exat")).withElementScope(typeHash),
	newReadSpec(102, "hpexpiretime", -5, oneKey, newHTTLHandler("pxat")).withElementScope(typeHash),
	newWriteSpec(103, "hpersist", -5, oneKey, runHPersist).markNonGrowing().withEffects(describeFields(elementPut)),
	newWriteSpec(104, "hsetex", -6, oneKey, runHSetEx).withEffects(describeFieldOptions(hsetExKeywords, 2)),
	newWriteSpec(105, "hgetex", -5, oneKey, runHGetEx).markNonGrowing().withEffects(describeFieldOptions(getExKeywords, 1)),
	newWriteSpec(106, "hgetdel", -5, oneKey, runHGetDel).markNonGrowing().withEffects(describeFields(elementDeleted)),

	newWriteSpec(opcodeXAdd, "xadd", -5, oneKey, runXAdd).withEffects(describeXAdd),
	newReadSpec(113, "xrange", -4, oneKey, runXRange).markScanning().withElementScope(typeStream),
	newReadSpec(114, "xrevrange", -4, oneKey, runXRevRange).markScanning().withElementScope(typeStream),
	newReadSpec(115, "xlen", 2, oneKey, runXLen),
	newWriteSpec(116, "xdel", -3, oneKey, runXDel).markScanning().markNonGrowing().withEffects(describeXDel),
	newWriteSpec(117, "xtrim", -4, oneKey, runXTrim).markScanning().markNonGrowing().withEffects(describeXTrim),
	newReadSpec(118, "xinfo", -3, keyLayout{2, 2, 1}, runXInfo).markScanning(),

	newWriteSpec(128, "sadd", -3, oneKey, newSetHandler(runSAdd)).withEffects(describeElements(typeSet, elementPut, 1)),
	newWriteSpec(129, "srem", -3, oneKey, newSetHandler(runHDel)).markNonGrowing().withEffects(describeElements(typeSet, elementDeleted, 1)),
	newReadSpec(130, "sismember", 3, oneKey, newSetHandler(runHExists)).withElementScope(typeSet),
	newReadSpec(131, "smismember", -3, oneKey, newSetHandler(runSMIsMember)).withElementScope(typeSet),
	newReadSpec(132, "scard", 2, oneKey, newSetHandler(runHLen)).withElementScope(typeSet),
	newReadSpec(133, "smembers", 2, oneKey, newSetHandler(runSMembers)).markScanning().withElementScope(typeSet),
	newReadSpec(134, "sscan", -3, oneKey, runSScan).markScanning().withNameScope(typeSet),
	newWriteSpec(135, "smove", 4, twoKeys, runSMove),
	newWriteSpec(136, "spop", -2, oneKey, runSPop).markScanning().markNonGrowing(),
	newReadSpec(137, "srandmember", -2, oneKey, runSRandMember).markScanning().withScope(scopeVersion),
	newReadSpec(138, "sunion", -2, allKeys, newSetAlgebraHandler(operationUnion)).markScanning().withNameScope(typeSet),
	newReadSpec(139, "sinter", -2, allKeys, newSetAlgebraHandler(operationIntersection)).markScanning().withNameScope(typeSet),
	newReadSpec(140, "sdiff", -2, allKeys, newSetAlgebraHandler(operationDifference)).markScanning().withNameScope(typeSet),
	newWriteSpec(141, "sunionstore", -3, allKeys, newSetStoreHandler(operationUnion)).markScanning(),
	newWriteSpec(142, "sinterstore", -3, allKeys, newSetStoreHandler(operationIntersection)).markScanning(),
	newWriteSpec(143, "sdiffstore", -3, allKeys, newSetStoreHandler(operationDifference)).markScanning(),
	newReadSpec(opcodeSInterCard, "sintercard", -3, noFixedKey, runSInterCard).markScanning().markKeyCount().withNameScope(typeSet),

	newWriteSpec(160, "zadd", -4, oneKey, runZAdd).withEffects(describeZAdd),
	newWriteSpec(161, "zincrby", 4, oneKey, runZIncrBy).withEffects(describeZAdd),
	newWriteSpec(162, "zrem", -3, oneKey, newSortedSetHandler(runZRem)).markNonGrowing().withEffects(describeElements(typeSortedSet, elementDeleted, 1)),
	newReadSpec(163, "zcard", 2, oneKey, newSortedSetHandler(runZCard)).withElementScope(typeSortedSet),
	newReadSpec(164, "zscore", 3, oneKey, newSortedSetHandler(runZScore)).withElementScope(typeSortedSet),
	newReadSpec(165, "zmscore", -3, oneKey, newSortedSetHandler(runZMScore)).withElementScope(typeSortedSet),
	newReadSpec(166, "zrank", -3, oneKey, newZRankHandler(false)),
	newReadSpec(167, "zrevrank", -3, oneKey, newZRankHandler(true)),
	newReadSpec(168, "zscan", -3, oneKey, runZScan).markScanning(),
	newWriteSpec(169, "zpopmin", -2, oneKey, newZPopHandler(false)).markScanning().markNonGrowing(),
	newWriteSpec(170, "zpopmax", -2, oneKey, newZPopHandler(true)).markScanning().markNonGrowing(),
	newReadSpec(171, "zrange", -4, oneKey, newRangeHandler(rangeByOptions, false, runZRange)).markScanning(),
	newReadSpec(172, "zrevrange", -4, oneKey, newRangeHandler(rangeByRank, true, runZRange)).markScanning(),
	newReadSpec(173, "zrangebyscore", -4, oneKey, newRangeHandler(rangeByScore, false, runZRange)).markScanning(),
	newReadSpec(174, "zrevrangebyscore", -4, oneKey, newRangeHandler(rangeByScore, true, runZRange)).markScanning(),
	newReadSpec(175, "zrangebylex", -4, oneKey, newRangeHandler(rangeByName, false, runZRange)).markScanning(),
	newReadSpec(176, "zrevrangebylex", -4, oneKey, newRangeHandler(rangeByName, true, runZRange)).markScanning(),
	newReadSpec(177, "zcount", 4, oneKey, newRangeHandler(rangeByScore, false, runZCount)),
	newReadSpec(178, "zlexcount", 4, oneKey, newRangeHandler(rangeByName, false, runZCount)),
	newWriteSpec(179, "zremrangebyrank", 4, oneKey, newRangeHandler(rangeByRank, false, runZRemRange)).markScanning().markNonGrowing(),
	newWriteSpec(180, "zremrangebyscore", 4, oneKey, newRangeHandler(rangeByScore, false, runZRemRange)).markScanning().markNonGrowing(),
	newWriteSpec(181, "zremrangebylex", 4, oneKey, newRangeHandler(rangeByName, false, runZRemRange)).markScanning().markNonGrowing(),
	newReadSpec(182, "zunion", -3, noFixedKey, newSortedAlgebraHandler(operationUnion)).markScanning().markKeyCount(),
	newReadSpec(183, "zinter", -3, noFixedKey, newSortedAlgebraHandler(operationIntersection)).markScanning().markKeyCount(),
	newReadSpec(184, "zdiff", -3, noFixedKey, newSortedAlgebraHandler(operationDifference)).markScanning().markKeyCount(),
	newWriteSpec(185, "zunionstore", -4, noFixedKey, newSortedStoreHandler(operationUnion)).markScanning().markKeyCount(),
	newWriteSpec(186, "zinterstore", -4, noFixedKey, newSortedStoreHandler(operationIntersection)).markScanning().markKeyCount(),
	newWriteSpec(187, "zdiffstore", -4, noFixedKey, newSortedStoreHandler(operationDifference)).markScanning().markKeyCount(),
}

var internalSpecs = []*Spec{
	newReadSpec(opcodeCheckVersion, "check version", 3, oneKey, runCondition).withScope(scopeVersion),
	newReadSpec(opcodeLiteral, "literal", 2, noFixedKey, runLiteral),
	newWriteSpec(opcodeMarkWatch, "mark watch", -1, noFixedKey, runMarkWatch).markNonGrowing(),
	newReadSpec(opcodeCheckWatchMark, "check watch mark", -1, noFixedKey, runCondition),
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
func FindSpec(name []byte) *Spec { return FindByName(specsByName, name) }

// FindByName looks name up in a table of lowercase command names, without allocating.
func FindByName[Entry any](table map[string]*Entry, name []byte) *Entry {
	var lowercase [16]byte
	if len(name) > len(lowercase) {
		return nil
	}
	for index, character := range name {
		lowercase[index] = toLower(character)
	}
	return table[string(lowercase[:len(name)])]
}
