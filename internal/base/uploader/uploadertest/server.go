// Package uploadertest starts real S3 and SFTP servers on loopback. A test is skipped if its server is not installed.
package uploadertest

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/knownhosts"

	"courier/internal/config"
)

// The credentials of every S3 server.
const AccessKey, SecretKey = "test-access-key", "test-secret-key"

// SetEnvironment gives this process and its children those credentials, and hides the user's own. TestMain must call it.
func SetEnvironment() {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") || name == "SSH_AUTH_SOCK" {
			_ = os.Unsetenv(name)
		}
	}
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": AccessKey, "AWS_SECRET_ACCESS_KEY": SecretKey, "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		_ = os.Setenv(name, value) // The names are valid.
	}
}

// A Server is a running S3 or SFTP server.
type Server struct {
	Address string
	// NewRemote creates an empty destination that is reached at address.
	NewRemote func(t testing.TB, address string) Remote
}

// A Remote is one destination on a [Server].
type Remote struct {
	Settings config.Upload
	// ReadFiles returns the content of every file by its name, and that of every unfinished upload under a name in partial/.
	ReadFiles func() map[string]string
	// Directory is empty for S3.
	Directory string
}

// Starters has a function that starts each kind of server.
var Starters = map[string]func(testing.TB) Server{
	"MinIO":     StartMinIO,
	"SeaweedFS": StartSeaweedFS,
	"OpenSSH":   func(t testing.TB) Server { return StartOpenSSH(t) },
	"OpenSSH without a shell or links": func(t testing.TB) Server {
		return StartOpenSSH(t, "ForceCommand internal-sftp -P hardlink,symlink")
	},
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// skipOutsideCI fails the test where .ci/run has installed the servers.
func skipOutsideCI(t testing.TB, format string, arguments ...any) {
	if os.Getenv("COURIER_TEST_SERVERS") != "" {
		t.Fatalf(format, arguments...)
	}
	t.Skipf(format, arguments...)
}

func findProgram(t testing.TB, names ...string) string {
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	skipOutsideCI(t, "%s is not installed", names[0])
	return ""
}

// findFreePorts uses a loopback host of its own, where the system has them, so that no other test takes a port meanwhile.
func findFreePorts(t testing.TB, count int) (host string, ports []string) {
	var suffix [2]byte
	_, _ = rand.Read(suffix[:]) // It cannot fail.
	for host = fmt.Sprintf("127.77.%d.%d", suffix[0], 1+suffix[1]%254); len(ports) < count; {
		listener, err := net.Listen("tcp", host+":0")
		if err != nil && host != "127.0.0.1" {
			host = "127.0.0.1"
			continue
		}
		requireSuccess(t, err)
		defer listener.Close()
		ports = append(ports, fmt.Sprint(listener.Addr().(*net.TCPAddr).Port))
	}
	return host, ports
}

func startProcess(t testing.TB, command *exec.Cmd, variables ...string) {
	command.Env, command.Dir = append(variables, "HOME="+t.TempDir(), "PATH="+os.Getenv("PATH"), "GOMAXPROCS=4"), t.TempDir()
	requireSuccess(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
}

// StartMinIO runs until the test ends.
func StartMinIO(t testing.TB) Server {
	program := findProgram(t, "minio")
	host, ports := findFreePorts(t, 1)
	startProcess(t, exec.Command(program, "server", "--quiet", "--address", host+":"+ports[0], t.TempDir()),
		"MINIO_ROOT_USER="+AccessKey, "MINIO_ROOT_PASSWORD="+SecretKey, "MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CI_CD=on")
	return newS3Server(t, host+":"+ports[0])
}

// StartSeaweedFS runs until the test ends.
func StartSeaweedFS(t testing.TB) Server {
	program := findProgram(t, "weed")
	host, ports := findFreePorts(t, 8)
	arguments := []string{
		"server", "-s3", "-dir=" + t.TempDir(), "-ip=" + host, "-ip.bind=" + host, "-master.telemetry=false", "-s3.port.iceberg=0", "-master.peers=none",
		"-master.volumeSizeLimitMB=1000", "-volume.max=64", "-volume.minFreeSpace=0",
	}
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		port, rpcPort := ports[2*index], ports[2*index+1]
		arguments = append(arguments, "-"+service+".port="+port, "-"+service+".port.grpc="+rpcPort)
		t.Cleanup(func() { // It has no setting for all of these.
			_, _ = os.Remove("/tmp/seaweedfs-"+service+"-"+port+".sock"), os.Remove("/tmp/seaweedfs-"+service+"-grpc-"+rpcPort+".sock")
		})
	}
	startProcess(t, exec.Command(program, arguments...), "AWS_ACCESS_KEY_ID="+AccessKey, "AWS_SECRET_ACCESS_KEY="+SecretKey)
	return newS3Server(t, host+":"+ports[0])
}

func newS3Server(t testing.TB, address string) Server {
	const bucket = "archive"
	client, err := minio.NewCore(address, &minio.Options{Creds: credentials.NewStaticV4(AccessKey, SecretKey, ""), Region: "us-east-1", MaxRetries: 1})
	requireSuccess(t, err)
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		_ = client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}) // The next call fails without it.
		if _, err = client.Client.PutObject(t.Context(), bucket, "ready", strings.NewReader("ready"), 5, minio.PutObjectOptions{}); err == nil || time.Now().After(deadline) {
			break
		}
	}
	requireSuccess(t, err)
	return Server{Address: address, NewRemote: func(t testing.TB, address string) Remote {
		prefix := rand.Text() + "/"
		return Remote{Settings: config.Upload{URL: "s3://" + bucket + "/" + prefix, Endpoint: "http://" + address}, ReadFiles: func() map[string]string {
			files := map[string]string{}
			for object := range client.ListObjectsIter(t.Context(), bucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
				requireSuccess(t, object.Err)
				body, _, _, err := client.GetObject(t.Context(), bucket, object.Key, minio.GetObjectOptions{})
				requireSuccess(t, err)
				content, err := io.ReadAll(body)
				requireSuccess(t, errors.Join(err, body.Close()))
				files[object.Key[len(prefix):]] = string(content)
			}
			for name := range files { // MinIO lists the uploads of one key only.
				uploads, err := client.ListMultipartUploads(t.Context(), bucket, prefix+name, "", "", "", 10)
				requireSuccess(t, err)
				for _, upload := range uploads.Uploads {
					files["partial/"+upload.UploadID] = ""
				}
			}
			return files
		}}
	}}
}

// WriteKey writes a new private key, and returns its public key.
func WriteKey(t testing.TB, path string) ssh.PublicKey {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	requireSuccess(t, err)
	block, err := ssh.MarshalPrivateKey(privateKey, "")
	requireSuccess(t, err)
	requireSuccess(t, os.WriteFile(path, pem.EncodeToMemory(block), 0o600))
	key, err := ssh.NewPublicKey(publicKey)
	requireSuccess(t, err)
	return key
}

// StartOpenSSH runs sshd for each connection, as inetd does. settings are further lines of its configuration.
func StartOpenSSH(t testing.TB, settings ...string) Server {
	program, directory, needsShell := findProgram(t, "sshd", "/usr/sbin/sshd"), t.TempDir(), len(settings) == 0
	hostKey, identityPath, configPath := WriteKey(t, filepath.Join(directory, "host")), filepath.Join(directory, "identity"), filepath.Join(directory, "config")
	requireSuccess(t, os.WriteFile(identityPath+".pub", ssh.MarshalAuthorizedKey(WriteKey(t, identityPath)), 0o600))
	// Clients prefer this type, of which known_hosts has no key.
	requireSuccess(t, exec.Command(findProgram(t, "ssh-keygen"), "-q", "-t", "ecdsa", "-N", "", "-f", filepath.Join(directory, "host-ecdsa")).Run())
	settings = append(settings, "HostKey "+directory+"/host", "HostKey "+directory+"/host-ecdsa", "AuthorizedKeysFile "+identityPath+".pub",
		"StrictModes no", "PasswordAuthentication no", "PermitUserRC no", "SetEnv HOME="+directory, "Subsystem sftp internal-sftp", "LogLevel QUIET\n")
	requireSuccess(t, os.WriteFile(configPath, []byte(strings.Join(settings, "\n")), 0o600))
	if output, err := exec.Command(program, "-t", "-f", configPath).CombinedOutput(); err != nil {
		skipOutsideCI(t, "sshd cannot run here: %s", output)
	}
	account, err := user.Current()
	requireSuccess(t, err)
	address := serveConnections(t, func(conn net.Conn) {
		if socket, err := conn.(*net.TCPConn).File(); err == nil {
			defer socket.Close()
			command := exec.Command(program, "-i", "-f", configPath)
			command.Stdin, command.Stdout = socket, socket
			_ = command.Run() // It ends with the connection, and the client reports a failure.
		}
	})
	if err := tryLogin(address, account.Username, identityPath, hostKey, needsShell); err != nil {
		skipOutsideCI(t, "sshd refuses the account %s, which may be locked or have no shell: %v", account.Username, err)
	}
	return Server{Address: address, NewRemote: func(t testing.TB, address string) Remote {
		root, hostsPath := filepath.Join(t.TempDir(), "it's $HOME"), filepath.Join(t.TempDir(), "known_hosts")
		requireSuccess(t, errors.Join(os.Mkdir(root, 0o700), os.WriteFile(hostsPath, []byte(knownhosts.Line([]string{address}, hostKey)+"\r\n"), 0o600)))
		settings := config.Upload{URL: "sftp://" + account.Username + "@" + address + root, IdentityFile: identityPath, KnownHostsFile: hostsPath}
		return Remote{Settings: settings, Directory: root, ReadFiles: func() map[string]string { return readTree(t, root) }}
	}}
}

func tryLogin(address, user, identityPath string, hostKey ssh.PublicKey, needsShell bool) error {
	identity, err := os.ReadFile(identityPath)
	signer, parseErr := ssh.ParsePrivateKey(identity)
	if err := errors.Join(err, parseErr); err != nil {
		return err
	}
	client, err := ssh.Dial("tcp", address, &ssh.ClientConfig{
		User: user, Auth: []ssh.AuthMethod{ssh.PublicKeys(signer)}, HostKeyCallback: ssh.FixedHostKey(hostKey), HostKeyAlgorithms: []string{hostKey.Type()},
	})
	if err != nil {
		return err
	}
	defer client.Close()
	session, err := client.NewSession()
	if err != nil || !needsShell {
		return err
	}
	return session.Run("sha256sum /dev/null")
}

func readTree(t testing.TB, root string) map[string]string {
	files := map[string]string{}
	requireSuccess(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var content []byte
			content, err = os.ReadFile(path)
			files[path[len(root)+1:]] = string(content)
		}
		return err
	}))
	return files
}
