package router

import (
	"errors"

	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// ResolveID is Resolve for shard id, which a replacement may have renamed since it had name. A retained copy, an archive and
// a replica that was down keep such a former name. ErrShardNotFound does not prove that the data of id is obsolete.
func (r *Router) ResolveID(name string, id shard.ID, forceRefresh bool, done func(Location, error)) {
	finish := func(location Location, err error) {
		if err == nil && location.ID != id {
			location, err = Location{}, ErrShardNotFound
		}
		done(location, err)
	}
	r.Resolve(name, forceRefresh, func(location Location, err error) {
		isAbsent := err == nil && location.ID != id || errors.Is(err, ErrShardNotFound) || errors.Is(err, shard.ErrReserved)
		if !isAbsent || topology.IsSystemShard(name) {
			finish(location, err)
			return
		}
		r.catalog.FindOtherName(name, uint64(id), r.loop.Now().Add(resolveTimeout), func(otherName string, err error) {
			if otherName == "" {
				finish(Location{}, err)
			} else {
				r.Resolve(otherName, forceRefresh, finish)
			}
		})
	})
}
