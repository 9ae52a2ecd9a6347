package eventloop

// MaxVisitCount bounds the distinct replicas that one callback may visit. A visit takes 1 to 4 µs, and a node can
// have 60,000 replicas. Work for all of them belongs in a Task.
const MaxVisitCount = 5000

// VisitBatchCount is the number of replicas that one callback of a pass over all of them visits.
const VisitBatchCount = 1024

// VisitMark is a replica's argument of Loop.CountVisit. Its zero value is valid.
type VisitMark uint64
