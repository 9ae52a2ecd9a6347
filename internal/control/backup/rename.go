package backup

import (
	"cmp"

	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/operation"
	"sunkv/internal/redis/command"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// renamedSource is a backupfile.Source under another shard name. Its header keeps the size of the original records.
type renamedSource struct {
	source               backupfile.Source
	header               *backupfile.Header
	sourceTag, targetTag string
	records              []byte
}

// RenameSource returns source as the shard with this name, whose keys have the hash tag of that name.
func RenameSource(source backupfile.Source, name string) backupfile.Source {
	renamed := &renamedSource{
		source: source, header: source.Header().CloneVT(),
		sourceTag: topology.FindBaseName(string(source.Header().Name)), targetTag: topology.FindBaseName(name),
	}
	renamed.header.Name = []byte(name)
	return renamed
}

// Header implements backupfile.Source.
func (s *renamedSource) Header() *backupfile.Header { return s.header }

// ReadRecords implements backupfile.Source.
func (s *renamedSource) ReadRecords() ([]byte, error) {
	records, err := s.source.ReadRecords()
	if err != nil || s.sourceTag == s.targetTag {
		return records, err
	}
	s.records = s.records[:0]
	decodeErr := shard.VisitRecords(records, func(key, value []byte) {
		renamedKey, renamedValue, renameErr := command.RenameRecord(key, value, s.sourceTag, s.targetTag)
		if renameErr != nil {
			err = operation.NewError(operation.ErrInvalid, "%v", renameErr)
		} else if renamedKey != nil {
			s.records = shard.AppendRecord(s.records, renamedKey, renamedValue)
		}
	})
	return s.records, cmp.Or(err, decodeErr)
}
