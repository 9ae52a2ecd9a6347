package backuprepository

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"

	"filippo.io/age"

	"sunkv/internal/platform/objectstore"
)

// KeyFileVariable names the environment variable with the path of a node's key file.
const KeyFileVariable = "SUNKV_BACKUP_KEY_FILE"

// Cipher encrypts and decrypts objects in the age format. The zero Cipher leaves them unchanged.
type Cipher struct{ identity *age.HybridIdentity }

// GenerateKey returns the content of a new key file, and its fingerprint.
func GenerateKey() (content, fingerprint string, err error) {
	identity, err := age.GenerateHybridIdentity()
	if err != nil {
		return "", "", err
	}
	return fmt.Sprintf("# fingerprint: %s\n%s\n", computeFingerprint(identity), identity), computeFingerprint(identity), nil
}

// computeFingerprint identifies a key in fewer bytes than its public part, which has about 2,000.
func computeFingerprint(identity *age.HybridIdentity) string {
	digest := sha256.Sum256([]byte(identity.Recipient().String()))
	return hex.EncodeToString(digest[:8])
}

// loadIdentities reads the key file on each call, so that it can change without a restart.
func loadIdentities() (identities []*age.HybridIdentity, err error) {
	path := os.Getenv(KeyFileVariable)
	if path == "" {
		return nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", objectstore.ErrConfiguration, KeyFileVariable, err)
	}
	defer file.Close()
	// The parser's error can quote a part of a key.
	parsed, _ := age.ParseIdentities(file)
	for _, identity := range parsed {
		if identity, isHybrid := identity.(*age.HybridIdentity); isHybrid {
			identities = append(identities, identity)
		}
	}
	if len(identities) == 0 {
		return nil, fmt.Errorf("%w: %s names %s: expected a file of keys from sunkv backup keygen", objectstore.ErrConfiguration, KeyFileVariable, path)
	}
	return identities, nil
}

// LoadFingerprint returns the fingerprint of the first key of this node, or "" if it has no key file.
func LoadFingerprint() (string, error) {
	identities, err := loadIdentities()
	if len(identities) == 0 {
		return "", err
	}
	return computeFingerprint(identities[0]), nil
}

// LoadCipher returns the Cipher with this node's key for fingerprint, or the zero Cipher if fingerprint is empty.
func LoadCipher(fingerprint string) (Cipher, error) {
	if fingerprint == "" {
		return Cipher{}, nil
	}
	identities, err := loadIdentities()
	if err != nil {
		return Cipher{}, err
	}
	for _, identity := range identities {
		if computeFingerprint(identity) == fingerprint {
			return Cipher{identity: identity}, nil
		}
	}
	return Cipher{}, fmt.Errorf("%w: the backup is encrypted with the key %s, and the node's %s lacks that key", objectstore.ErrConfiguration, fingerprint, KeyFileVariable)
}
