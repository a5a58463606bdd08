#include "deploy/etcd/supervisor.hpp"

#include <csignal>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "base/threads.hpp"
#include "deploy/etcd/surveyor.hpp"
#include "deploy/etcd/warden.hpp"
#include "deploy/folders.hpp"
#include "platform/real/address.hpp"
#include "platform/real/files.hpp"
#include "platform/real/services.hpp"

namespace tidewright::deploy {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using platform::ClusterFile;

// Above the node's own port: far enough for many nodes on one machine to have consecutive ports.
constexpr unsigned client_port_offset = 1000, peer_port_offset = 2000, warden_port_offset = 3000;

constexpr auto while_well = 2000ms, while_not = 250ms;  // between looks
constexpr auto hiccup_max = 5s;                         // an election, say, which is not worth a word

class Supervisor final : public EtcdSupervisor {
 public:
  Supervisor(ClusterFile cluster, std::size_t member, const fs::path& folder, platform::FolderLock lock,
             spdlog::logger& log)
      : cluster_(std::move(cluster)),
        lock_(std::move(lock)),
        log_(log),
        member_(cluster_, member, folder, true) {}

  ~Supervisor() override { loop_.stop(); }

  Result<> start(bool trust_disk) {
    if (const auto own = member_.check_folder(); !own && own.error().kind == Error::Kind::bad_input)
      return own;
    auto network = platform::make_node_network(loop_, cluster_, cluster_.etcd[member_.index()].warden, log_);
    TW_TRY(network);
    network_ = std::move(*network);
    surveyor_.emplace(loop_, *network_, cluster_, member_);
    courier_.emplace(loop_, *network_, cluster_, member_.index(), member_.process().data());
    thread_ = std::jthread([this, trust_disk] { supervise(trust_disk); });
    return {};
  }

  std::string fault() const override {
    const std::scoped_lock lock(fault_mutex_);
    return fault_;
  }

 private:
  void supervise(bool trust_disk) {
    keep_signal_stack();
    if (trust_disk && member_.sighting().log != LogEnd()) {
      log_.warn("etcd member {} starts on its own disk, as it was told to", member_.index());
      if (const auto started = member_.start_on_own_disk(); !started) report(started);
    }
    Warden warden(loop_, cluster_, {&member_, 1}, log_, &*surveyor_, &*courier_);
    Process& process = member_.process();
    pid_t voter = 0;  // kept from before, since a process that has gone may have none
    auto well_at = std::chrono::steady_clock::now();
    while (!loop_.stopped()) {
      if (voter != 0 && (!process.running() || process.pid() != voter)) {
        if (!member_.has_stopped(voter))
          log_.warn("our etcd member, process {}, has stopped: see {}", voter, process.log().string());
        voter = 0;
      }
      Result<> tended = renew_claim(process.folder());
      bool votes = false;
      if (tended) {
        tended = warden.tend([&] {
          votes = true;
          set_fault("");
        });
      }
      // The two nodes would take each other's place in the view too, for as long as both ran.
      if (!tended && warden.has_twin()) {
        log_.error("{}", tended.error().message);
        log_.flush();
        std::_Exit(2);
      }
      if (tended && process.paused()) tended = unavailable("it is paused");
      const auto now = std::chrono::steady_clock::now();
      if (tended) well_at = now;
      if (tended && voter == 0) voter = process.pid();
      votes = votes && process.running() && !process.paused();
      if (tended || voter == 0 || now - well_at > hiccup_max) report(tended, votes);
      for (auto left = tended ? while_well : while_not; left > 0s && !loop_.stopped(); left -= while_not) {
        loop_.run_until([this] { return loop_.stopped(); }, while_not);
        if (!process.running()) break;
      }
    }
    if (const auto ended = Process::end({&member_.process(), 1}, SIGKILL); !ended) report(ended);
  }

  // A member that `votes` has no fault, even if it could not be checked.
  void report(const Result<>& result, bool votes = false) {
    const std::string news = result ? "our etcd member votes in a quorum" : result.error().message;
    if (news != std::exchange(last_news_, news)) log_.info("{}", news);
    set_fault(result || votes ? "" : "its etcd member has no vote: " + cause_of(news));
  }

  void set_fault(std::string fault) {
    const std::scoped_lock lock(fault_mutex_);
    fault_ = std::move(fault);
  }

  // Without room etcd may start and die over and over, and the warden sees only that it is starting.
  std::string cause_of(const std::string& news) {
    std::error_code error;
    const fs::space_info space = fs::space(member_.process().folder(), error);
    if (error || space.available >= rejoining_bytes || news.find("nearly full") != std::string::npos)
      return news;
    return fmt::format("{}; its disk is nearly full, and it may need {} MiB free to rejoin", news,
                       rejoining_bytes / MiB);
  }

  ClusterFile cluster_;
  platform::FolderLock lock_;
  spdlog::logger& log_;
  EtcdMember member_;
  platform::EventLoop loop_;
  std::unique_ptr<platform::Network> network_;
  std::optional<Surveyor> surveyor_;
  std::optional<Courier> courier_;
  std::string last_news_;
  mutable std::mutex fault_mutex_;
  std::string fault_;
  std::jthread thread_;  // last, so that it is joined first
};

}  // namespace

Result<std::vector<ClusterFile::EtcdMember>> etcd_beside(const std::vector<std::string>& nodes) {
  if (std::set(nodes.begin(), nodes.end()).size() != nodes.size() || nodes.size() % 2 == 0 ||
      nodes.size() > 5) {
    return bad_input("--etcd takes the addresses of 1, 3 or 5 different nodes");
  }
  std::vector<ClusterFile::EtcdMember> members;
  std::map<std::string, std::string> users;  // of each address
  for (const std::string& node : nodes) {
    const auto address = platform::Address::parse(node);
    TW_TRY(address);
    if (address->is_wildcard())
      return bad_input(
          fmt::format("--etcd {}: others dial this, so give the machine's name or address", node));
    if (address->port > 0xffff - warden_port_offset) {
      return bad_input(fmt::format("--etcd {}: etcd needs ports up to {} higher; choose a lower one", node,
                                   warden_port_offset));
    }
    const auto above = [&](unsigned offset) {
      return platform::Address{address->host, std::uint16_t(address->port + offset)}.text();
    };
    for (const unsigned offset : {0U, client_port_offset, peer_port_offset, warden_port_offset}) {
      const auto [used, is_new] = users.emplace(above(offset), node);
      if (is_new) continue;
      return bad_input(
          fmt::format("--etcd: {} and {} would both need {}; choose other ports, such as consecutive ones",
                      used->second, node, used->first));
    }
    members.push_back({above(client_port_offset), above(peer_port_offset), node, above(warden_port_offset)});
  }
  return members;
}

Result<std::unique_ptr<EtcdSupervisor>> EtcdSupervisor::start(const ClusterFile& cluster, std::size_t member,
                                                              const fs::path& folder, bool trust_disk,
                                                              spdlog::logger& log) {
  auto lock = platform::lock_folder(folder, 2s);
  TW_TRY(lock);
  auto supervisor =
      std::make_unique<Supervisor>(cluster, member, fs::canonical(folder), std::move(*lock), log);
  TW_TRY(supervisor->start(trust_disk));
  return supervisor;
}

}  // namespace tidewright::deploy
