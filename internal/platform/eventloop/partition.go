package eventloop

// Partition is a loop that runs beside the other partitions of its node, but never beside the node loop. Its callbacks may
// read the node loop's state. The node loop may call all its methods, and use its state.
type Partition interface {
	Loop
	// EnterNode lets the rest of the running callback change the node state that no partition reads without the node lock.
	EnterNode()
	// LockNode is EnterNode until UnlockNode, which takes its result.
	LockNode() (wasHeld bool)
	UnlockNode(wasHeld bool)
	// CountStops increases whenever the node loop has run.
	CountStops() int64
	// Dispatch is Post, but may run callback on the calling goroutine, which must hold no lock.
	Dispatch(callback func())
	// PostPriority is Post for a callback that overtakes a long iteration.
	PostPriority(callback func())
	// RunWithNodeLock runs callback under the node lock. It is for a worker.
	RunWithNodeLock(callback func())
}

// SolePartition is the Partition of a node whose replicas run on the node loop.
type SolePartition struct{ Loop }

func (SolePartition) EnterNode()                     {}
func (SolePartition) LockNode() bool                 { return true }
func (SolePartition) UnlockNode(bool)                {}
func (p SolePartition) Dispatch(callback func())     { p.Post(callback) }
func (p SolePartition) PostPriority(callback func()) { p.Post(callback) }
func (SolePartition) RunWithNodeLock(func())         { panic("a sole partition has no shared log") }

func (SolePartition) CountStops() int64 { return 0 }
