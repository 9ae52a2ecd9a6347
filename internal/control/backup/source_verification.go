package backup

import (
	"fmt"
	"slices"

	"sunkv/internal/control/inventory"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
)

// VerifySource scans source, and compares it with the other answers. If source does not match its record sum, an equally
// new one that does replaces it, or else it is returned with IsDamaged. different contradicts the result, or is nil.
func (o *Operator) VerifySource(source inventory.Answer, answers []inventory.Answer, sums SourceSums) (verified inventory.Answer, different *inventory.Answer, err error) {
	if source.GetIndex() == 0 {
		return source, nil, nil
	}
	if _, err = o.ComputeSum(source, sums); err != nil || source.MayBeDamaged() {
		return source, nil, err
	}
	candidates := slices.DeleteFunc(slices.Clone(answers), func(other inventory.Answer) bool {
		return other.ShardId != source.ShardId || other.Index == 0 || other.MayBeDamaged() || other.IsInstalling
	})
	if source, err = o.replaceDamagedSource(source, candidates, sums); err != nil || source.IsDamaged {
		return source, nil, err
	}
	for _, other := range candidates {
		if other.Node.ID == source.Node.ID || isSuperseded(other, candidates) {
			continue
		}
		if isContradiction, err := o.contradicts(source, other, sums); err != nil {
			return source, nil, fmt.Errorf("compare the copies on the nodes %s and %s: %w", source.Node.Name, other.Node.Name, err)
		} else if isContradiction {
			return source, &other, nil
		}
	}
	return source, nil, nil
}

func isEquallyNew(a, b inventory.Answer) bool { return a.Index == b.Index && a.Term == b.Term }

func (o *Operator) replaceDamagedSource(source inventory.Answer, candidates []inventory.Answer, sums SourceSums) (inventory.Answer, error) {
	for _, other := range candidates {
		if source.IsDamaged && isEquallyNew(source, other) {
			if _, err := o.ComputeSum(other, sums); err != nil || !other.IsDamaged {
				return other, err
			}
		}
	}
	return source, nil
}

// isSuperseded reports whether copied is a copy from before a quarantine that two verified replicas have applied.
func isSuperseded(copied inventory.Answer, candidates []inventory.Answer) bool {
	verifiedCount := 0
	for _, other := range candidates {
		if !other.IsUnverified && other.Config.GetSettings().GetQuarantineVersion() > copied.CopyQuarantineVersion {
			verifiedCount++
		}
	}
	return copied.Config == nil && verifiedCount >= 2
}

// contradicts reports whether other differs from the intact source. Damage of other explains a difference, unless other
// is a replica from which source may have copied its effects.
func (o *Operator) contradicts(source, other inventory.Answer, sums SourceSums) (bool, error) {
	if !isEquallyNew(source, other) {
		if isDifferent, err := o.compareUnchangedRecords(source, other, sums); !isDifferent {
			return false, err
		}
	}
	sourceSum, _ := o.ComputeSum(source, sums) // It is cached.
	otherSum, err := o.ComputeSum(other, sums)
	if other.IsDamaged {
		return other.Config != nil && (source.IsUnverified || source.Config == nil), err
	}
	return otherSum != sourceSum || !isEquallyNew(source, other), err
}

func (o *Operator) compareUnchangedRecords(source, other inventory.Answer, sums SourceSums) (isDifferent bool, err error) {
	key := [2]string{source.FormatSelectionID(), other.FormatSelectionID()}
	if sums.comparisons[key] == nil {
		sums.comparisons[key] = &staging.Comparison{
			ShardID: shard.ID(source.ShardId), Earlier: staging.StateLocation{Node: other.Node.ID}, Later: staging.StateLocation{Node: source.Node.ID},
		}
	}
	comparison := sums.comparisons[key]
	for !comparison.IsComplete {
		if err := o.caller.RunStep(func(done func(error)) { o.service.comparer.CompareRange(comparison, done) }); err != nil {
			return false, err
		}
	}
	return comparison.IsDifferent, nil
}
