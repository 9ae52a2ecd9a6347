package backuprepository

import (
	"errors"
	"testing"

	"sunkv/internal/control/operation"
)

// oversizedManifest only claims its size.
type oversizedManifest struct{ *Manifest }

func (oversizedManifest) SizeVT() int { return maxMetadataBytes + 1 }

func TestManifestThatNoRestoreReadsIsRefused(t *testing.T) {
	repository, err := Open("file://"+t.TempDir(), Cipher{})
	if err == nil {
		err = repository.WriteMessage(t.Context(), "manifest", oversizedManifest{&Manifest{}})
	}
	if !errors.Is(err, operation.ErrInvalid) {
		t.Errorf("WriteMessage = %v, expected ErrInvalid", err)
	}
}
