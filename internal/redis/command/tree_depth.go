package command

import "sunkv/internal/kv"

// maxTreeDepth exceeds the height of any rankTree and listTree, whose roots split only after at least 4^height insertions.
const maxTreeDepth = 40

// treeDepth is the number of nodes above a node.
type treeDepth int

// descend returns the depth of a child. A damaged node can be its own descendant, and no recover catches a stack overflow.
func (d treeDepth) descend() treeDepth {
	if d >= maxTreeDepth {
		panic(kv.ErrInconsistentRecords)
	}
	return d + 1
}
