package script

import lua "github.com/yuin/gopher-lua"

// The engine follows a chain of __index tables within one instruction. Each table of a chain but the last is an __index and has a
// metatable, so their number bounds the length of all chains of a run.

// indexLevelSteps is added to each instruction for each such table, up to the length of the longest chain.
const indexLevelSteps = 2

// recordIndexTable follows each use of value as an __index.
func (r *run) recordIndexTable(value lua.LValue) {
	table, isTable := value.(*lua.LTable)
	if !isTable || r.version < 6 || r.indexTables[table] || r.indexChainSteps >= indexLevelSteps*maxMetatableChainLength {
		return
	}
	if r.indexTables == nil {
		r.indexTables = make(map[*lua.LTable]bool)
	}
	if r.indexTables[table] = table.Metatable != lua.LNil; r.indexTables[table] {
		r.indexChainSteps += indexLevelSteps
	}
}

// recordMetatable follows each change of the metatable of table.
func (r *run) recordMetatable(table *lua.LTable) {
	if _, isIndexTable := r.indexTables[table]; isIndexTable {
		r.recordIndexTable(table)
	}
	r.recordIndexTable(findMetamethod(table, "__index"))
}
