package devcluster

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/tools/netemu"
)

// maxClockStepSeconds is 100 years, which keeps sums of steps within a time.Duration.
const maxClockStepSeconds = 100 * 365 * 86400

// Fault is a failure to inject.
type Fault struct {
	// Action is kill, pause, wipe, rollback, partition, partition_one_way, cap, clock_step or clock_rate.
	Action string `json:"action"`
	// Target is a region (tokyo), a node (tokyo-1) or a link (tokyo/frankfurt).
	Target string `json:"target"`
	// Duration is the time until the fault is undone, or 0 for never. A rollback kills its node after Duration.
	Duration time.Duration `json:"duration_ns"`
	// Value is the Mbit/s of cap, the seconds of clock_step or the factor of clock_rate.
	Value float64 `json:"value"`
}

// undoFunc ends a fault.
type undoFunc func() error

type faultAction struct {
	targetKinds []targetKind
	start       func(c *Cluster, target target, value float64) (undoFunc, error)
}

var faultActions = map[string]faultAction{
	"kill":              {[]targetKind{regionTarget, nodeTarget}, (*Cluster).startKill},
	"pause":             {[]targetKind{regionTarget, nodeTarget}, (*Cluster).startPause},
	"wipe":              {[]targetKind{nodeTarget}, (*Cluster).startWipe},
	"rollback":          {[]targetKind{nodeTarget}, (*Cluster).startRollback},
	"partition":         {[]targetKind{regionTarget, nodeTarget, linkTarget}, (*Cluster).startPartition},
	"partition_one_way": {[]targetKind{linkTarget}, (*Cluster).startOneWayPartition},
	"cap":               {[]targetKind{linkTarget}, (*Cluster).startCap},
	"clock_step":        {[]targetKind{regionTarget, nodeTarget}, (*Cluster).startClockStep},
	"clock_rate":        {[]targetKind{regionTarget, nodeTarget}, (*Cluster).startClockRate},
}

// StartFault returns once fault is in effect, and undoes it in the background. Faults may overlap.
func (c *Cluster) StartFault(fault Fault) error {
	if fault.Duration < 0 || fault.Duration == 0 && fault.Action == "rollback" {
		return fmt.Errorf("%s: duration is %v: expected more than 0 seconds", fault.Action, fault.Duration)
	}
	undo, err := c.InjectFault(fault)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if fault.Duration > 0 && c.lifetime.Err() == nil {
		c.background.Go(func() {
			select {
			case <-time.After(fault.Duration):
				undo()
			case <-c.lifetime.Done():
			}
		})
	}
	return nil
}

// InjectFault ignores fault.Duration: the fault lasts until undo is called. Err reports a failure of undo.
func (c *Cluster) InjectFault(fault Fault) (undo func(), err error) {
	action, isKnown := faultActions[fault.Action]
	if !isKnown {
		return nil, fmt.Errorf("action is %q: expected one of %s", fault.Action, strings.Join(slices.Sorted(maps.Keys(faultActions)), ", "))
	}
	target, err := c.resolveTarget(fault.Target, action.targetKinds...)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", fault.Action, err)
	}
	undoAction, err := action.start(c, target, fault.Value)
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", fault.Action, fault.Target, err)
	}
	c.options.Logger.Info("fault started", "action", fault.Action, "target", fault.Target, "duration", fault.Duration, "value", fault.Value)
	return sync.OnceFunc(func() {
		if err := undoAction(); err != nil {
			c.recordCrash(fmt.Errorf("undo %s %s: %w", fault.Action, fault.Target, err))
		}
		c.options.Logger.Info("fault ended", "action", fault.Action, "target", fault.Target)
	}), nil
}

// applyToNodes calls start for each node of target, and returns a function that calls undo for each.
func applyToNodes(target target, start, undo func(*supervisor)) (undoFunc, error) {
	runInParallel(target.supervisors, start)
	return func() error { runInParallel(target.supervisors, undo); return nil }, nil
}

func (c *Cluster) startKill(target target, _ float64) (undoFunc, error) {
	return applyToNodes(target, (*supervisor).kill, (*supervisor).restart)
}

func (c *Cluster) startPause(target target, _ float64) (undoFunc, error) {
	return applyToNodes(target, (*supervisor).pause, (*supervisor).resume)
}

func (c *Cluster) startClockStep(target target, seconds float64) (undoFunc, error) {
	if seconds == 0 || !(math.Abs(seconds) <= maxClockStepSeconds) {
		return nil, fmt.Errorf("value is %v: expected a step other than 0 seconds, within 100 years", seconds)
	}
	step := time.Duration(seconds * float64(time.Second))
	return applyToNodes(target,
		func(s *supervisor) { s.changeClock(func(fault *mono.ClockFault) { fault.WallOffset += step }) },
		func(s *supervisor) { s.changeClock(func(fault *mono.ClockFault) { fault.WallOffset -= step }) })
}

func (c *Cluster) startClockRate(target target, rate float64) (undoFunc, error) {
	if !(rate >= 0.95 && rate <= 1.05) {
		return nil, fmt.Errorf("value is %v: expected a rate from 0.95 to 1.05", rate)
	}
	resetRate := func(fault *mono.ClockFault) {
		if fault.Rate == rate { // A later fault with another rate stays in effect.
			fault.Rate = 0
		}
	}
	return applyToNodes(target,
		func(s *supervisor) { s.changeClock(func(fault *mono.ClockFault) { fault.Rate = rate }) },
		func(s *supervisor) { s.changeClock(resetRate) })
}

func (c *Cluster) startPartition(target target, _ float64) (undoFunc, error) {
	return c.dropTraffic(func(from, to *netemu.Host) bool {
		switch target.kind {
		case nodeTarget:
			return from.Name == target.name || to.Name == target.name
		case regionTarget:
			return (from.Region == target.name) != (to.Region == target.name)
		default:
			return target.isLink(from.Region, to.Region) || target.isLink(to.Region, from.Region)
		}
	})
}

func (c *Cluster) startOneWayPartition(target target, _ float64) (undoFunc, error) {
	return c.dropTraffic(func(from, to *netemu.Host) bool { return target.isLink(from.Region, to.Region) })
}

func (t target) isLink(fromRegion, toRegion string) bool {
	return t.fromRegion == fromRegion && t.toRegion == toRegion
}

func (c *Cluster) dropTraffic(filter netemu.Filter) (undoFunc, error) {
	heal := c.network.Partition(filter)
	return func() error { heal(); return nil }, nil
}

// capFault overrides the rate of both directions of a link.
type capFault struct {
	link  target
	mbitS float64
}

func (c *Cluster) startCap(target target, mbitS float64) (undoFunc, error) {
	if !(mbitS > 0) {
		return nil, fmt.Errorf("value is %v: expected more than 0 Mbit/s", mbitS)
	}
	fault := &capFault{link: target, mbitS: mbitS}
	c.changeRates(func() { c.capFaults = append(c.capFaults, fault) })
	return func() error {
		c.changeRates(func() {
			c.capFaults = slices.DeleteFunc(c.capFaults, func(other *capFault) bool { return other == fault })
		})
		return nil
	}, nil
}

// SetLinkMbitS caps each direction of every link that has no cap fault; 0 removes the caps. It changes the emulator
// only: the cluster's link_mbit_s setting stays as it is.
func (c *Cluster) SetLinkMbitS(mbitS float64) { c.changeRates(func() { c.linkMbitS = mbitS }) }

// changeRates calls change under the mutex, then sets each link to the rate of its newest cap fault, or to linkMbitS.
func (c *Cluster) changeRates(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
	for _, from := range c.options.Regions {
		for _, to := range c.options.Regions {
			mbitS := c.linkMbitS
			for _, fault := range c.capFaults {
				if fault.link.isLink(from, to) || fault.link.isLink(to, from) {
					mbitS = fault.mbitS
				}
			}
			if from != to {
				c.network.SetRate(from, to, mbitS)
			}
		}
	}
}
