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
