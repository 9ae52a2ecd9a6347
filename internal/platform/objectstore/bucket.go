package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	defaultRegion = "us-east-1"
	// smallObjectBytes is the size from which an upload allocates a whole part.
	smallObjectBytes = 256 << 10
	// requestTimeout bounds an upload without progress, one read, and any other call, including the library's retries.
	requestTimeout = 2 * time.Minute
	// completionTimeout bounds the assembly or the deletion of uploads' parts, and pageTimeout one attempt to read a page of a listing.
	completionTimeout, pageTimeout = 15 * time.Minute, 30 * time.Second
	abortTimeout                   = 2 * time.Second
)

// sharedTransport lets all stores reuse connections.
var sharedTransport = sync.OnceValues(func() (*http.Transport, error) { return minio.DefaultTransport(true) })

var partBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

type bucketStore struct {
	client         *minio.Core
	bucket, prefix string
}

// openBucket has no default endpoint and uses static credentials, so it contacts only the configured service.
func openBucket(location *url.URL, transport http.RoundTripper) (Store, error) {
	query := location.Query()
	for name := range query {
		if name != "endpoint" && name != "region" {
			return nil, fmt.Errorf("%w: the URL has the parameter %.200q: expected endpoint or region", ErrConfiguration, name)
		}
	}
	endpointText := cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	if strings.ContainsAny(endpointText, "@?#") {
		return nil, fmt.Errorf("%w: the endpoint contains credentials or parameters: expected only https://HOST or http://HOST", ErrConfiguration)
	}
	endpoint, err := url.Parse(endpointText)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("%w: the endpoint is %.200q: expected https://HOST or http://HOST in the URL's parameter endpoint, or in the node's AWS_ENDPOINT_URL", ErrConfiguration, endpointText)
	}
	keyID, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if keyID == "" || secret == "" {
		return nil, fmt.Errorf("%w: the node's environment lacks AWS_ACCESS_KEY_ID or AWS_SECRET_ACCESS_KEY", ErrConfiguration)
	}
	region := selectRegion(query, endpoint)
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(keyID, secret, os.Getenv("AWS_SESSION_TOKEN")), Secure: endpoint.Scheme == "https",
		Transport: listingTransport{RoundTripper: notFoundTransport{transport}, timeout: pageTimeout}, Region: region,
	})
	if err = cmp.Or(err, s3utils.CheckValidBucketName(location.Host)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrConfiguration, err)
	}
	client.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack."))
	if err := requireKnownRegion(client, location.Host, region); err != nil {
		return nil, err
	}
	return &bucketStore{client: client, bucket: location.Host, prefix: strings.TrimLeft(path.Clean("/"+location.Path)+"/", "/")}, nil
}

// selectRegion prefers the region in the name of an AWS endpoint to the node's, because the library derives the host from it.
func selectRegion(query url.Values, endpoint *url.URL) string {
	return cmp.Or(query.Get("region"), s3utils.GetRegionFromURL(*endpoint), os.Getenv("AWS_REGION"), defaultRegion)
}

// requireKnownRegion fails if the library would replace an AWS endpoint by that of defaultRegion, because it does not know region.
func requireKnownRegion(client *minio.Core, bucket, region string) error {
	if region == defaultRegion || !s3utils.IsAmazonEndpoint(*client.EndpointURL()) {
		return nil
	}
	// With a region, presigning sends no request.
	target, err := client.PresignedHeadObject(context.Background(), bucket, "key", time.Minute, nil)
	if err == nil && strings.HasSuffix(target.Hostname(), "."+defaultRegion+".amazonaws.com") {
		return fmt.Errorf("%w: this release does not know the AWS region %.200q, and would send its requests to %s", ErrConfiguration, region, defaultRegion)
	}
	return nil
}

func classifyError(err error) error {
	switch response, _ := errors.AsType[minio.ErrorResponse](err); {
	case response.Code == minio.NoSuchKey:
		return ErrNotFound
	case response.Code == "RequestTimeTooSkewed": // Another node may have the right time.
	case response.Code == minio.NoSuchBucket || response.StatusCode == http.StatusForbidden:
		return fmt.Errorf("%w: %w", ErrConfiguration, err)
	}
	return err
}

// Put buffers one part at a time, so that the library can repeat its request. A small object takes one request.
func (s *bucketStore) Put(ctx context.Context, key string, content io.Reader, expectedBytes uint64) error {
	buffer := partBuffers.Get().(*bytes.Buffer)
	defer func() {
		if buffer.Cap() < 2*minPartBytes {
			partBuffers.Put(buffer)
		}
	}()
	if err := readPart(buffer, content, computePartBytes(expectedBytes, 0)); err != nil {
		return err
	}
	if buffer.Len() == computePartBytes(expectedBytes, 0) {
		return classifyError(s.putParts(ctx, s.prefix+key, buffer, content, expectedBytes))
	}
	return classifyError(sendBody(ctx, buffer.Bytes(), requestTimeout, func(ctx context.Context, body io.Reader) error {
		_, err := s.client.PutObject(ctx, s.bucket, s.prefix+key, body, int64(buffer.Len()), computeMD5(buffer.Bytes()), "",
			minio.PutObjectOptions{DisableContentSha256: true})
		return err
	}))
}

func readPart(buffer *bytes.Buffer, content io.Reader, partBytes int) error {
	buffer.Reset()
	if count, err := buffer.ReadFrom(io.LimitReader(content, smallObjectBytes)); err != nil || count < smallObjectBytes {
		return err
	}
	// Growth by doubling would allocate four times the part.
	remainingBytes := partBytes - smallObjectBytes
	buffer.Grow(remainingBytes + bytes.MinRead)
	_, err := buffer.ReadFrom(io.LimitReader(content, int64(remainingBytes)))
	return err
}

// computeMD5 returns the Content-MD5 header, the only upload checksum that all S3 services verify.
func computeMD5(data []byte) string {
	sum := md5.Sum(data)
	return base64.StdEncoding.EncodeToString(sum[:])
}

// putParts uploads the first part from buffer, and the others from content.
func (s *bucketStore) putParts(ctx context.Context, name string, buffer *bytes.Buffer, content io.Reader, expectedBytes uint64) error {
	startCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	uploadID, err := s.client.NewMultipartUpload(startCtx, s.bucket, name, minio.PutObjectOptions{})
	if err != nil {
		return err
	}
	var parts []minio.CompletePart
	for err == nil && buffer.Len() > 0 {
		var part minio.ObjectPart
		err = sendBody(ctx, buffer.Bytes(), requestTimeout, func(ctx context.Context, body io.Reader) (err error) {
			part, err = s.client.PutObjectPart(ctx, s.bucket, name, uploadID, len(parts)+1, body, int64(buffer.Len()),
				minio.PutObjectPartOptions{Md5Base64: computeMD5(buffer.Bytes()), DisableContentSha256: true})
			return err
		})
		if err == nil {
			parts = append(parts, minio.CompletePart{PartNumber: part.PartNumber, ETag: part.ETag})
			err = readPart(buffer, content, computePartBytes(expectedBytes, len(parts)))
		}
	}
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, completionTimeout)
		defer cancel()
		_, err = s.client.CompleteMultipartUpload(ctx, s.bucket, name, uploadID, parts, minio.PutObjectOptions{})
	}
	if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
		defer cancel()
		_ = s.client.AbortMultipartUpload(ctx, s.bucket, name, uploadID) // After a failure, AbortUploads deletes the parts.
	}
	return err
}

func (s *bucketStore) List(ctx context.Context, directory string) (map[string]int64, error) {
	sizes := map[string]int64{}
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + directory + "/"}) {
		if object.Err != nil {
			return nil, classifyError(object.Err)
		}
		if object.StorageClass == "GLACIER" || object.StorageClass == "DEEP_ARCHIVE" {
			object.Size = ArchivedSize
		}
		if !strings.HasSuffix(object.Key, "/") {
			sizes[strings.TrimPrefix(object.Key, s.prefix)] = object.Size
		}
	}
	return sizes, ctx.Err()
}

func (s *bucketStore) Delete(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := classifyError(s.client.RemoveObject(ctx, s.bucket, s.prefix+key, minio.RemoveObjectOptions{})); !errors.Is(err, ErrNotFound) {
		return err
	}
	return nil
}

// AbortUploads handles one page of uploads per call.
func (s *bucketStore) AbortUploads(ctx context.Context, directory string, isAbandoned func(string) bool) error {
	const pageSize = 1000
	ctx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	page, err := s.client.ListMultipartUploads(ctx, s.bucket, s.prefix+directory+"/", "", "", "", pageSize)
	for _, upload := range page.Uploads {
		if err == nil && isAbandoned(strings.TrimPrefix(upload.Key, s.prefix)) {
			err = s.client.AbortMultipartUpload(ctx, s.bucket, upload.Key, upload.UploadID)
		}
	}
	return classifyError(err)
}

func (s *bucketStore) Open(ctx context.Context, key string) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancel(ctx)
	return &objectReader{ctx: ctx, cancel: cancel, store: s, name: s.prefix + key}, nil
}

// objectReader continues an interrupted response with a range request, because servers disconnect a slow reader.
type objectReader struct {
	ctx        context.Context
	cancel     context.CancelFunc
	store      *bucketStore
	name, etag string
	// body is nil, or the response that began at bodyOffset.
	body               io.ReadCloser
	offset, bodyOffset int64
}

func (r *objectReader) Read(buffer []byte) (int, error) {
	defer time.AfterFunc(requestTimeout, r.cancel).Stop()
	if r.body == nil {
		var options minio.GetObjectOptions
		if r.offset > 0 {
			if err := errors.Join(options.SetRange(r.offset, 0), options.SetMatchETag(r.etag)); err != nil {
				return 0, err
			}
		}
		body, info, _, err := r.store.client.GetObject(r.ctx, r.store.bucket, r.name, options)
		if err != nil {
			return 0, formatReadError(classifyError(err))
		}
		r.body, r.etag, r.bodyOffset = body, info.ETag, r.offset
	}
	count, err := r.body.Read(buffer)
	if r.offset += int64(count); err == nil || errors.Is(err, io.EOF) {
		return count, err
	}
	if r.offset == r.bodyOffset {
		return 0, formatReadError(err)
	}
	r.body.Close()
	r.body = nil
	return count, nil
}

// formatReadError keeps callers from taking the end of a connection for the end of the object.
func formatReadError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the object store closed the connection: " + err.Error())
	}
	return err
}

func (r *objectReader) Close() error {
	defer r.cancel()
	if r.body == nil {
		return nil
	}
	return r.body.Close()
}
