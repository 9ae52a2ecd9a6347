package client_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"sunkv/client"
)

const importingProgram = `package main

import (
	"context"
	"fmt"
	"os"

	"sunkv/client"
)

func main() {
	c, err := client.New(client.Options{Regions: [][]string{{os.Args[1]}}, Password: "secret"})
	if err != nil {
		panic(err)
	}
	fmt.Println(c.Incr(context.Background(), "visits"))
}
`

func TestAnotherModuleImportsTheClientAsDocumented(t *testing.T) {
	t.Parallel()
	root, rootErr := filepath.Abs("..")
	guide, guideErr := os.ReadFile("../docs/guide/go-client.md")
	moduleDirectory := filepath.Join(t.TempDir(), "application")
	if err := errors.Join(rootErr, guideErr, os.Mkdir(moduleDirectory, 0o700), os.Symlink(root, filepath.Join(moduleDirectory, "../sunkv")),
		os.WriteFile(filepath.Join(moduleDirectory, "main.go"), []byte(importingProgram), 0o600)); err != nil {
		t.Fatal(err)
	}
	documented := regexp.MustCompile("go mod edit [^`]+").Find(guide)
	c, near, _ := startRegions(t, client.Options{})
	shell := exec.CommandContext(t.Context(), "sh", "-ec", "go mod init example.com/application\n"+string(documented)+"go run . "+near.address)
	// This test binary was built from the same modules, so all are in the cache.
	shell.Dir, shell.Env = moduleDirectory, append(os.Environ(), "GOPROXY=off", "GOSUMDB=off", "GOWORK=off")
	if output, err := shell.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", shell.Args, err, output)
	}
	expectResult(t, c.Get(t.Context(), "visits"), "1")
}
