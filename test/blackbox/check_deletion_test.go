package blackbox

import (
	"slices"
	"time"
)

// expiryTolerance allows for the error of cluster time. Clock rates add 5% of the TTL.
const expiryTolerance = time.Second

// checkExpiry checks keys that are written once, and then expire or are deleted. A key's token is its name.
func (v *verdict) checkExpiry(operations []*operation) {
	writes, deletions := map[string]*operation{}, map[string]*operation{}
	firstNull, lastValue := map[string]*operation{}, map[string]*operation{}
	for _, o := range operations {
		if o.Kind == kindWrite && o.mayHaveApplied() {
			writes[o.Token] = o
		} else if o.Kind == kindDelete && o.mayHaveApplied() {
			deletions[o.Token] = o
		}
	}
	for _, o := range operations {
		if o.Kind != kindRead || o.Outcome != succeeded {
			continue
		}
		for index, key := range o.Commands[0][1:] {
			switch value, write := o.Values[index], writes[key]; {
			case value != "" && (write == nil || value != key):
				v.reject("read of a value whose write was refused or never sent", o)
			case value != "" && (lastValue[key] == nil || o.Call > lastValue[key].Call):
				lastValue[key] = o
			case value == "" && write != nil && write.acknowledgedAt() < o.Call && (firstNull[key] == nil || o.Return < firstNull[key].Return):
				firstNull[key] = o
			}
		}
	}
	for key, write := range writes {
		v.checkLifetime(write, deletions[key], firstNull[key], lastValue[key])
	}
}

// checkLifetime checks one key. All operations but write can be nil.
func (v *verdict) checkLifetime(write, deletion, firstNull, lastValue *operation) {
	earliestEnd, latestEnd := never, never
	if write.TTL > 0 && write.Outcome == succeeded {
		tolerance := expiryTolerance + write.TTL/20
		earliestEnd, latestEnd = write.Call+write.TTL-tolerance, write.Return+write.TTL+tolerance
	}
	if deletion != nil {
		earliestEnd, latestEnd = deletion.Call, deletion.acknowledgedAt()
	}
	if firstNull != nil && firstNull.Return < earliestEnd {
		v.reject("key is absent before its expiry or deletion: "+write.Token, write, firstNull)
	}
	if lastValue != nil && lastValue.Call > latestEnd {
		v.reject("key is present after its expiry or deletion: "+write.Token, write, lastValue)
	}
	if firstNull != nil && lastValue != nil && firstNull.Return < lastValue.Call {
		v.reject("expired key came back: "+write.Token, write, firstNull, lastValue)
	}
}

// checkDrops checks complete reads of a stream whose shard is dropped and created repeatedly.
func (v *verdict) checkDrops(operations []*operation) {
	byKind := groupBy(operations, func(o *operation) kind { return o.Kind })
	drops := byKind[kindDelete]
	reads := slices.DeleteFunc(byKind[kindRange], func(o *operation) bool { return o.Outcome != succeeded })
	writes := map[string]*operation{}
	// proofs has, for each token, the earliest operation that shows it to be applied.
	proofs := map[string]*operation{}
	for _, o := range byKind[kindWrite] {
		if o.mayHaveApplied() {
			writes[o.Token] = o
		}
		if o.Outcome == succeeded {
			proofs[o.Token] = o
		}
	}
	for _, read := range reads {
		for _, entry := range parseEntries(read.Values) {
			if proofs[entry.token] == nil || read.Return < proofs[entry.token].Return {
				proofs[entry.token] = read
			}
		}
	}
	for _, read := range reads {
		v.checkReadBetweenDrops(read, drops, writes, proofs)
	}
}

func (v *verdict) checkReadBetweenDrops(read *operation, drops []*operation, writes, proofs map[string]*operation) {
	isPresent := map[string]bool{}
	for _, entry := range parseEntries(read.Values) {
		if writes[entry.token] == nil || isPresent[entry.token] {
			v.reject("refused write was applied, or a write was applied twice: token "+entry.token, read)
		}
		isPresent[entry.token] = true
		for _, drop := range drops {
			if proofs[entry.token].Return < drop.Call && drop.acknowledgedAt() < read.Call {
				v.reject("data survived a drop: token "+entry.token, proofs[entry.token], drop, read)
			}
		}
	}
	// lastDropEnd is the end of the last drop that can have taken effect before the read. Drops are sequential, and a
	// failed one is pending until the next succeeds.
	lastDropEnd := time.Duration(-1)
	for _, drop := range drops {
		if drop.Call < read.Return || lastDropEnd == never {
			lastDropEnd = drop.acknowledgedAt()
		}
	}
	for token, proof := range proofs {
		if !isPresent[token] && proof.Return < read.Call && proof.Call > lastDropEnd {
			v.reject("write is lost without a drop: token "+token, proof, read)
		}
	}
}
