package devcluster

import (
	"context"
	"net"
	"net/http"

	"sunkv/internal/adminapi"
	"sunkv/internal/node/admin"
)

// startControlServer accepts faults from other processes, on a free loopback port.
func (c *Cluster) startControlServer() error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	c.controlAddress = listener.Addr().String()
	server := admin.NewServer(nil, c.options.Logger)
	server.Handle("POST /v1/fault", func(request *http.Request) (any, error) {
		var fault Fault
		if err := admin.DecodeJSON(request, &fault); err != nil {
			return nil, err
		}
		if err := c.StartFault(fault); err != nil {
			return nil, adminapi.Errorf(http.StatusBadRequest, "%v", err)
		}
		return nil, nil
	})
	c.background.Go(func() { server.Serve(c.lifetime, listener, nil) })
	return nil
}

// SendFault calls StartFault in the process that runs the cluster in directory.
func SendFault(ctx context.Context, directory string, fault Fault) error {
	manifest, err := ReadManifest(directory)
	if err != nil {
		return err
	}
	return adminapi.NewClient(manifest.ControlAddress).Post(ctx, "/v1/fault", fault, nil)
}
