// Command chat is a small chat and documents backend on sunkv. It has no user authentication. See README.md.
package main

import (
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"sunkv/client"
)

func main() {
	options := client.Options{Password: os.Getenv("SUNKV_PASSWORD")}
	flag.Func("region", "comma-separated client `addresses` of one region; repeat it, the nearest region first", func(addresses string) error {
		options.Regions = append(options.Regions, strings.Split(addresses, ","))
		return nil
	})
	flag.Func("ca", "`file` with the cluster's CA certificate, which turns on TLS; the password is $SUNKV_PASSWORD", func(path string) (err error) {
		options.TLS, err = loadTLSConfig(path)
		return err
	})
	address := flag.String("listen", "127.0.0.1:8080", "`address` of the HTTP server")
	flag.Parse()
	if len(options.Regions) == 0 {
		log.Fatal("chat: at least one -region is required, for example -region 127.0.0.1:7000")
	}
	log.Fatal("chat: ", serve(*address, options))
}

func loadTLSConfig(path string) (*tls.Config, error) {
	certificate, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(certificate) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return &tls.Config{RootCAs: roots}, nil
}

func serve(address string, options client.Options) error {
	store, err := client.New(options)
	if err != nil {
		return err
	}
	defer store.Close()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	fmt.Printf("listening on http://%s\n", listener.Addr())
	server := &http.Server{Handler: newHandler(store), ReadHeaderTimeout: 10 * time.Second}
	return server.Serve(listener)
}
