#include "deploy/etcd/member.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <sstream>

#include "deploy/ports.hpp"
#include "platform/real/files.hpp"

namespace tidewright::deploy {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr unsigned failed_starts_max = 3;
constexpr auto failures_forgotten_after = 20s;  // the cause, such as a full disk, may have passed

// A bundle has etcd beside our own program.
Result<fs::path> find_etcd() {
  const char* path = std::getenv("PATH");
  std::istringstream folders(own_program().parent_path().string() + ":" + (path ? path : "") + ":/usr/bin");
  for (std::string folder; std::getline(folders, folder, ':');) {
    const fs::path program = fs::path(folder) / "etcd";
    if (program.is_absolute() && ::access(program.c_str(), X_OK) == 0) return program;
  }
  return failure("etcd is not installed; install etcd-server, or use the folder that `make bundle` makes");
}

Result<std::string> listen_url(const std::string& address) {
  const auto local = platform::Address::parse(address).and_then(platform::listening_address);
  TW_TRY(local);
  if (!can_listen(*local))
    return unavailable("etcd cannot listen on " + address + "; is another program using it?");
  return "https://" + local->text();
}

std::vector<std::string> security_flags(const std::string& certificate, const std::string& key) {
  std::vector<std::string> flags{
      // etcd 3.4 cannot be told to refuse TLS 1.2. This leaves TLS 1.2 only a suite that needs an RSA
      // key, which we do not have. TLS 1.3 has suites of its own.
      "--cipher-suites=TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
      // The certificate is the proof; a machine may dial from any of its addresses.
      "--experimental-peer-skip-client-san-verification"};
  for (const char* port : {"", "peer-"}) {
    flags.push_back(fmt::format("--{}client-cert-auth", port));
    flags.push_back(fmt::format("--{}cert-file={}", port, certificate));
    flags.push_back(fmt::format("--{}key-file={}", port, key));
    flags.push_back(fmt::format("--{}trusted-ca-file={}", port, certificate));
  }
  return flags;
}

std::vector<Seat> first_seats(std::size_t members) {
  std::vector<Seat> seats(members);
  for (std::size_t i = 0; i < members; ++i) seats[i].member = i;
  return seats;
}

}  // namespace

std::string peer_url(const platform::ClusterFile::EtcdMember& member) { return "https://" + member.peer; }

EtcdMember::EtcdMember(platform::ClusterFile cluster, std::size_t index, const fs::path& folder,
                       bool ends_with_caller)
    : cluster_(std::move(cluster)), index_(index), ends_with_caller_(ends_with_caller), process_(folder) {}

Sighting EtcdMember::sighting() {
  if (std::chrono::steady_clock::now() - last_start_ > failures_forgotten_after) failed_starts_ = 0;
  const bool running = process_.running();
  const auto log = read_log_end(process_.data());
  return {running, !running && (!log || failed_starts_ >= failed_starts_max), log.value_or(LogEnd())};
}

Result<> EtcdMember::start_new_cluster() {
  TW_TRY(set_data_aside());
  return launch("new", first_seats(cluster_.etcd.size()));
}

Result<> EtcdMember::start_on_own_disk() { return launch("existing", first_seats(cluster_.etcd.size())); }

Result<> EtcdMember::start_blank(const std::vector<Seat>& seats) {
  TW_TRY(set_data_aside());
  return launch("existing", seats);
}

void EtcdMember::settle() {
  failed_starts_ = 0;
  std::error_code ignored;
  fs::remove_all(process_.folder() / "data.old", ignored);
}

Result<> EtcdMember::set_data_aside() {
  const fs::path old = process_.folder() / "data.old";
  std::error_code error;
  if (!fs::exists(process_.data(), error)) return {};
  if (fs::exists(old, error)) {
    fs::remove_all(process_.data(), error);  // it comes from an attempt that never caught up
  } else {
    fs::rename(process_.data(), old, error);
  }
  if (error) return failure("cannot clear " + process_.data().string() + ": " + error.message());
  return platform::sync_folder(process_.folder());
}

Result<> EtcdMember::launch(const char* state, const std::vector<Seat>& seats) {
  const auto& own = cluster_.etcd[index_];
  const auto program = find_etcd();
  const auto for_clients = listen_url(own.client), for_peers = listen_url(own.peer);
  TW_TRY(program);
  TW_TRY(for_clients);
  TW_TRY(for_peers);
  const fs::path certificate = process_.folder() / "certificate.pem", key = process_.folder() / "key.pem";
  TW_TRY(platform::create_folder(process_.data()));
  fs::permissions(process_.data(), fs::perms::owner_all);
  TW_TRY(platform::write_private(certificate, cluster_.credentials.certificate));
  TW_TRY(platform::write_private(key, cluster_.credentials.private_key));

  std::vector<std::string> peers;
  peers.reserve(seats.size());
  for (const Seat& seat : seats)
    peers.push_back(fmt::format("m{}={}", seat.member, peer_url(cluster_.etcd[seat.member])));
  Process::Command command{
      .arguments = {*program, "--data-dir", process_.data(), fmt::format("--name=m{}", index_),
                    "--listen-client-urls=" + *for_clients, "--advertise-client-urls=https://" + own.client,
                    "--listen-peer-urls=" + *for_peers, "--initial-advertise-peer-urls=" + peer_url(own),
                    fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
                    fmt::format("--initial-cluster-state={}", state),
                    // A member that was cut off or paused does not unseat the leader when it returns.
                    "--pre-vote",
                    // It would refuse a learner until the others had been connected for five seconds.
                    "--strict-reconfig-check=false",
                    // These bound its disk, its memory and its log. Any stranger can cause a warning.
                    "--auto-compaction-retention=1m", "--snapshot-count=2000", "--max-wals=2",
                    "--max-snapshots=2", "--logger=zap", "--log-level=error",
                    // Room for the seeds of deleted jobs, which linger until the next compaction.
                    fmt::format("--quota-backend-bytes={}", 8 * GiB)},
      .environment = {"GOMAXPROCS=4"},
      .ends_with_caller = ends_with_caller_};
  std::ranges::copy(security_flags(certificate, key), std::back_inserter(command.arguments));
  ++failed_starts_;
  last_start_ = std::chrono::steady_clock::now();
  return process_.start(command);
}

}  // namespace tidewright::deploy
