package lifecycle

import (
	"errors"
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/leadercommand"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// A restriction or a drop of a name misses the detached shards that are created after it has listed them. Whoever
// creates one therefore looks at the base name again afterwards.

// restoreArchive restores an archive within both its saved regions and those to which its base name is restricted by now.
// Nothing shows which of the two is the later restriction.
func (o *Operator) restoreArchive(source backupfile.Source, requiresReservation bool, sourceNames [][]byte) (adminapi.Restored, error) {
	name, savedRegions := string(source.Header().Name), source.Header().AllowedRegions
	baseRegions, err := o.FindBaseRegions(name)
	if err != nil {
		return adminapi.Restored{}, err
	}
	existing, err := o.commands.LookUp(name)
	if err := ignoreReservation(err); err != nil {
		return adminapi.Restored{}, err
	}
	var regions []string
	if existing == nil && len(baseRegions) > 0 {
		regions = slices.DeleteFunc(slices.Clone(baseRegions), func(region string) bool { return len(savedRegions) > 0 && !slices.Contains(savedRegions, region) })
		if len(regions) < shard.VoterCount {
			return adminapi.Restored{}, operation.NewError(operation.ErrConflict, "the archive was saved with the allowed regions %q, and shard %q has %q: choose with --shard and --regions",
				savedRegions, topology.FindBaseName(name), baseRegions)
		}
	}
	result, err := o.RestoreShard(source, regions, requiresReservation, sourceNames)
	if err == nil {
		err = o.followBaseRegions(name, baseRegions)
	}
	return result, err
}

// followBaseRegions gives the detached shard name the restriction of its base name, unless that is still knownRegions.
func (o *Operator) followBaseRegions(name string, knownRegions []string) error {
	regions, err := o.FindBaseRegions(name)
	if err == nil && len(regions) > 0 && !slices.Equal(regions, knownRegions) {
		_, err = o.commands.Run(name, &leadercommand.Command{Action: leadercommand.Command_ACTION_SET_REGIONS, AllowedRegions: regions})
	}
	return err
}

// settleIncoming follows a refused switch. It drops the shard incomingID if replaced has lost its name to another, and
// otherwise keeps it in the allowed regions.
func (o *Operator) settleIncoming(replaced *shard.Config, incomingID uint64) error {
	incomingName := topology.FormatIncomingName(string(replaced.Name), replaced.Id)
	current, err := o.commands.LookUp(string(replaced.Name))
	switch {
	case err != nil || current.GetId() == incomingID:
	case current.GetId() == replaced.Id:
		err = o.followBaseRegions(incomingName, nil)
	default:
		_, err = o.dropShard(adminapi.Drop{Name: incomingName, ID: shard.ID(incomingID).FormatHex()})
	}
	if errors.Is(err, operation.ErrNotFound) {
		return nil
	}
	return err
}
