package eventloop

// Task runs long work in bounded steps, one per iteration of the loop. Its methods must be called on the event loop.
type Task struct {
	timer       Timer
	isScheduled bool
}

// NewTask returns an idle Task. Once scheduled, it calls runStep until that returns false.
func NewTask(loop Loop, runStep func() (hasMoreWork bool)) *Task {
	t := new(Task)
	t.timer = loop.NewTimer(func() {
		if t.isScheduled = false; runStep() {
			t.Schedule()
		}
	})
	return t
}

// Schedule makes the next step run in a later iteration.
func (t *Task) Schedule() {
	if !t.isScheduled {
		t.isScheduled = true
		t.timer.Reset(turnPause)
	}
}

// VisitInBatches calls visit for each of items: for the first batch at once, and for the others in later callbacks. It calls done
// after the last batch, in the same callback.
func VisitInBatches[Item any](loop Loop, items []Item, visit func(Item), done func()) {
	count := min(len(items), VisitBatchCount)
	for _, item := range items[:count] {
		visit(item)
	}
	if count < len(items) {
		loop.NewTimer(func() { VisitInBatches(loop, items[count:], visit, done) }).Reset(turnPause)
	} else {
		done()
	}
}
