#include "deploy/local_cluster.hpp"

#include <fmt/format.h>
#include <spdlog/sinks/basic_file_sink.h>
#include <sys/resource.h>

#include <csignal>
#include <map>
#include <thread>

#include "client/client.hpp"
#include "client/enquirer.hpp"
#include "deploy/etcd/warden.hpp"
#include "deploy/etcd_program.hpp"
#include "deploy/folders.hpp"
#include "deploy/local_settings.hpp"
#include "deploy/ports.hpp"
#include "deploy/run_mark.hpp"
#include "platform/real/files.hpp"

namespace tidewright::deploy {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using platform::ClusterFile;

constexpr std::size_t etcd_members = 3, contacts_max = 5;
constexpr std::uint64_t etcd_address_bytes = 11'400 * MiB;  // mostly to map its whole quota
constexpr auto patience = 180s, pause_borne_for = 3s;
constexpr const char* new_mark_name = "new.mark";  // from the making of the cluster file until `begin`
constexpr unsigned starts_max = 3;                 // of one node in one `up`

Result<ClusterFile> load_or_create_cluster_file(const fs::path& folder, const LocalSettings& settings) {
  if (fs::exists(cluster_file_in(folder))) return ClusterFile::load(cluster_file_in(folder));
  if (fs::exists(folder / "etcd")) {
    return bad_input(cluster_file_in(folder).string() + " is missing; restore it, or use another --dir");
  }
  if (rlimit limit{}; ::getrlimit(RLIMIT_AS, &limit) == 0 && limit.rlim_cur < etcd_address_bytes) {
    return failure(fmt::format(
        "etcd needs {} GiB of address space, though little memory, and `ulimit -v` allows {} MiB: raise it",
        etcd_address_bytes / GiB + 1, limit.rlim_cur / MiB));
  }
  const auto ports = claim_ports(2 * etcd_members, folder);
  TW_TRY(ports);
  std::vector<ClusterFile::EtcdMember> etcd(etcd_members);
  for (std::size_t i = 0; i < etcd_members; ++i)
    etcd[i] = {loopback((*ports)[2 * i]), loopback((*ports)[2 * i + 1])};
  std::vector<std::string> contacts(std::min(settings.ports.size(), contacts_max));
  for (std::size_t i = 0; i < contacts.size(); ++i) {
    contacts[i] = loopback(settings.ports[i * settings.ports.size() / contacts.size()]);
  }
  TW_TRY(platform::write_private(folder / new_mark_name, ""));
  return ClusterFile::create(cluster_file_in(folder), std::move(etcd), std::move(contacts));
}

Result<> start_etcd(const fs::path& folder, const ClusterFile& cluster, bool ends_with_caller,
                    const Process::Census& census) {
  std::vector<EtcdMember> members;
  members.reserve(cluster.etcd.size());
  for (std::size_t i = 0; i < cluster.etcd.size(); ++i) {
    members.emplace_back(cluster, i, folder / "etcd" / std::to_string(i), ends_with_caller, census);
    TW_TRY(members.back().check_folder());
  }
  spdlog::logger decisions("up");
  try {
    decisions.sinks().push_back(std::make_shared<spdlog::sinks::basic_file_sink_st>(folder / "up.log", true));
  } catch (const spdlog::spdlog_ex& error) {
    return failure(error.what());
  }
  return start_local_etcd(cluster, members, decisions);
}

class LocalNodes {
 public:
  LocalNodes(const fs::path& folder, LocalSettings settings, bool ends_with_caller,
             const Process::Census& census)
      : cluster_file_(cluster_file_in(folder)),
        settings_(std::move(settings)),
        ends_with_caller_(ends_with_caller) {
    for (const std::uint16_t port : settings_.ports) {
      nodes_.push_back({Process(folder / "nodes" / std::to_string(nodes_.size()), census), loopback(port)});
    }
  }

  Result<> start_and_await(const fs::path& new_mark) {
    const auto client = client::Client::open(cluster_file_);
    TW_TRY(client);
    // The cluster may not have noticed yet that a node died, so note what it takes the dead ones for.
    const std::size_t running =
        std::ranges::count_if(nodes_, [](Node& node) { return node.process.running(); });
    if (running > 0 && running < nodes_.size()) ask(**client);

    const auto deadline = std::chrono::steady_clock::now() + patience;
    while (true) {
      for (Node& node : nodes_) node.started = node.started.and_then([&] { return keep_running(node); });
      ask(**client);
      const auto late = std::ranges::find_if(
          nodes_, [](Node& node) { return node.started && !node.ready && !node.process.paused(); });
      const bool is_over = late == nodes_.end() || std::chrono::steady_clock::now() > deadline;
      if (is_over)
        for (const Node& node : nodes_) TW_TRY(node.started);
      if (late == nodes_.end()) return begin(**client, new_mark);
      if (is_over) {
        return unavailable(fmt::format("the node at {} is not ready after {} s; see {}. {}", late->address,
                                       patience.count(), late->process.log().string(), trouble_));
      }
      std::this_thread::sleep_for(20ms + nodes_.size() * 200us);
    }
  }

 private:
  struct Node {
    Process process;
    std::string address;
    Result<> started{};  // the others do not wait for one that cannot be
    unsigned starts = 0;
    std::uint64_t incarnation = 0, dead_incarnation = 0;
    bool ready = false;
  };

  // Only if this folder's first `up` has not got so far. Any other may have lost its disks, or not see them.
  Result<> begin(client::Client& client, const fs::path& new_mark) const {
    if (!fs::exists(new_mark)) {
      if (!knows_jobs_) fmt::print(stderr, "tidewright: warning: {}\n", trouble_);
      return {};
    }
    TW_TRY(client.begin());
    if (::unlink(new_mark.c_str()) != 0) return platform::system_failure("remove", new_mark);
    return platform::sync_folder(new_mark.parent_path());
  }

  void ask(client::Client& client) {
    const auto status = client.cluster_status();
    trouble_ = status ? status->trouble : status.error().message;
    if (!status) return;
    knows_jobs_ = status->knows_jobs;
    std::map<std::string_view, NodeId> places;
    for (NodeId id = 0; id < status->view.members.size(); ++id) places[status->view.members[id].address] = id;
    for (Node& node : nodes_) {
      const auto place = places.find(node.address);
      if (place == places.end()) continue;
      const NodeId id = place->second;
      node.incarnation = status->view.members[id].incarnation;
      node.ready = status->view.alive(id) && id < status->nodes.size() && status->nodes[id].ready &&
                   node.incarnation != node.dead_incarnation;
    }
  }

  Result<> keep_running(Node& node) {
    if (node.process.running()) return {};
    if (node.starts++ == starts_max) {
      return failure(fmt::format("the node at {} keeps stopping; {} ends: {}", node.address,
                                 node.process.log().string(), node.process.last_words()));
    }
    node.dead_incarnation = node.incarnation;
    node.ready = false;
    Process::Command command{
        .arguments = {own_program(), "node", "--cluster", cluster_file_, "--data", node.process.data(),
                      "--listen", node.address, "--log", node.process.log(), "--threads",
                      std::to_string(settings_.threads), "--nodes-here", std::to_string(nodes_.size())},
        .ends_with_caller = ends_with_caller_};
    for (const auto& [option, bytes] : {std::pair("--field-memory", settings_.field_memory_bytes),
                                        std::pair("--particle-memory", settings_.particle_memory_bytes),
                                        std::pair("--cache-disk", settings_.cache_disk_bytes)}) {
      if (bytes) command.arguments.insert(command.arguments.end(), {option, std::to_string(*bytes)});
    }
    return node.process.start(command);
  }

  fs::path cluster_file_;
  LocalSettings settings_;
  bool ends_with_caller_;
  std::vector<Node> nodes_;
  std::string trouble_;
  bool knows_jobs_ = true;
};

std::vector<Process> processes_in(const fs::path& folder, const Process::Census& census = {}) {
  std::vector<Process> processes;
  if (!fs::is_directory(folder)) return processes;
  for (const auto& entry : fs::directory_iterator(folder)) processes.emplace_back(entry.path(), census);
  return processes;
}

// A throttled process is paused too, but only for moments.
Result<> check_awake(std::vector<Process> processes) {
  const auto deadline = std::chrono::steady_clock::now() + pause_borne_for;
  for (; std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(5ms)) {
    std::erase_if(processes, [](const Process& process) { return !process.paused(); });
    if (processes.empty()) return {};
  }
  std::string pids;
  for (const Process& process : processes) pids += fmt::format(" {}", process.pid());
  return unavailable(
      fmt::format("the process of {} is paused{}: run `kill -CONT{}`, or `tidewright down`",
                  processes.front().folder().string(),
                  processes.size() > 1 ? fmt::format(", with {} more", processes.size() - 1) : "", pids));
}

// Nodes of this version could neither join those, nor see that they are ready.
Result<> check_one_version(const fs::path& folder, const LocalSettings& settings,
                           const Process::Census& census) {
  std::vector<std::string> addresses;
  for (std::size_t i = 0; i < settings.ports.size(); ++i) {
    std::error_code ignored;
    Process node(folder / "nodes" / std::to_string(i), census);
    if (node.running() && !fs::equivalent(fmt::format("/proc/{}/exe", node.pid()), "/proc/self/exe", ignored))
      addresses.push_back(loopback(settings.ports[i]));
  }
  if (addresses.empty()) return {};
  const auto connection = client::Connection::open(cluster_file_in(folder));
  TW_TRY(connection);
  client::Enquirer(**connection).ask_each(addresses, control::ask::Locate{.own = true});
  const auto& versions = (*connection)->versions_at_odds();
  if (!versions) return {};
  return failure(
      fmt::format("nodes of {} run Tidewright {}, and this program is {}: run `tidewright down` first",
                  folder.string(), versions->first, versions->second));
}

// The folder may have been open to others once, or be from another version.
Result<> check_contents(const fs::path& folder) {
  for (const char* name :
       {"cluster.toml", "settings.toml", "up.log", "up.mark", new_mark_name, seed_folder_name})
    TW_TRY(check_private(folder / name));
  for (const char* kind : {"nodes", "etcd"}) {
    TW_TRY(check_private(folder / kind));
    for (const Process& process : processes_in(folder / kind)) {
      for (const fs::path& path : {process.folder(), process.folder() / "pid", process.log()})
        TW_TRY(check_private(path));
      TW_TRY(check_data_folder(process.data()));
    }
  }
  if (fs::exists(cluster_file_in(folder))) TW_TRY(ClusterFile::load(cluster_file_in(folder)));
  return {};
}

// A copy of the folder has the same ports and keys. If both were up, each would take the other's processes
// for its own.
Result<> check_no_twin(const fs::path& folder, const ClusterFile& cluster, const LocalSettings& settings,
                       const Process::Census& census) {
  const auto is_anothers = [&](const char* kind, std::size_t index, const std::string& address) {
    return !Process(folder / kind / std::to_string(index), census).running() &&
           !can_listen(platform::Address::parse(address).value_or(platform::Address()));
  };
  const auto refusal = [&](const std::string& address) {
    return bad_input(
        fmt::format("a copy of {} is up, and answers at {}: run `tidewright down` on that folder first",
                    folder.string(), address));
  };
  platform::EventLoop loop;
  EtcdAdmin admin(loop, cluster);
  for (std::size_t i = 0; i < cluster.etcd.size(); ++i) {
    const std::string& address = cluster.etcd[i].client;
    if (is_anothers("etcd", i, address) && (admin.seats(i) || admin.status(i))) return refusal(address);
  }
  for (std::size_t i = 0; i < settings.ports.size(); ++i) {
    const std::string address = loopback(settings.ports[i]);
    if (!is_anothers("nodes", i, address)) continue;
    const auto connection = client::Connection::open(cluster_file_in(folder));
    TW_TRY(connection);
    if (!client::Enquirer(**connection).ask_each({address}, control::ask::Shape{}).empty())
      return refusal(address);
  }
  return {};
}

// Those that were started for this path, and whose own folders have since been moved or removed. They can
// serve nobody, and would be taken for the processes of what is there now. Returns whether there were any.
Result<bool> end_homeless(const fs::path& folder) {
  const Process::Census census = Process::take_census();
  std::vector<Process> homeless;
  for (const auto& [data, pid] : census) {
    const fs::path kind = data.parent_path().parent_path();
    if (data.filename() != "data" || (kind != folder / "nodes" && kind != folder / "etcd")) continue;
    std::error_code error;
    // In a container, or with a private /tmp, the same path is another folder.
    const auto is_shared = [&, pid = pid](const char* what) {
      return fs::equivalent(fmt::format("/proc/{}/{}", pid, what), fmt::format("/proc/self/{}", what), error);
    };
    if (!is_shared("ns/mnt") || !is_shared("root")) continue;
    std::ignore = fs::exists(data, error);
    if (Process process(data.parent_path(), census); !error && !process.data_is_in_use())
      homeless.push_back(std::move(process));
  }
  TW_TRY(Process::end(homeless, SIGKILL));
  return !homeless.empty();
}

bool is_any_running(const fs::path& folder, const Process::Census& census) {
  for (const char* kind : {"nodes", "etcd"}) {
    for (Process& process : processes_in(folder / kind, census))
      if (process.running()) return true;
  }
  return false;
}

// Then it is founded anew, and the jobs are restored from their deeds.
Result<> set_etcd_aside(const fs::path& folder) {
  if (!fs::exists(folder / "etcd")) return {};
  fs::path aside = folder / "etcd";
  while (fs::exists(fs::symlink_status(aside))) aside += ".before";
  if (::rename((folder / "etcd").c_str(), aside.c_str()) != 0)
    return platform::system_failure("move", folder / "etcd");
  return platform::sync_folder(folder);
}

bool has_etcd_of_0_4_0(const fs::path& folder) {
  return std::ranges::any_of(processes_in(folder / "etcd"), [](const Process& member) {
    return fs::exists(member.data() / "member") && !fs::exists(member.data() / "label");
  });
}

// Its nodes' notes are as they were at the linking, but its etcd has the original's later deletions.
Result<> open_if_linked(const fs::path& folder, const Process::Census& census) {
  const Result<bool> is_linked = was_linked_while_up(folder);
  TW_TRY(is_linked);
  if (!*is_linked || !fs::exists(folder / "etcd") || is_any_running(folder, census) ||
      has_etcd_of_0_4_0(folder))
    return {};
  fmt::print(stderr,
             "tidewright: {} was copied with hard links while its cluster was up, so its jobs are restored "
             "from the nodes' folders; you may remove etcd.before\n",
             folder.string());
  return set_etcd_aside(folder);
}

// etcd's files may have been copied after a deletion too. The keys are new, or each cluster's file would
// reach the other, which has the same ports.
Result<> open_backup(const fs::path& folder, ClusterFile& cluster, Verdict verdict,
                     const Process::Census& census) {
  if (is_any_running(folder, census))
    return bad_input(folder.string() + " is up, and so is no back-up: leave out --backup");
  if (has_etcd_of_0_4_0(folder))
    return bad_input(folder.string() +
                     " is of Tidewright 0.4.0, whose jobs are only in etcd: leave out --backup");
  std::vector<fs::path> data_folders;
  for (const Process& node : processes_in(folder / "nodes"))
    if (fs::exists(node.data())) data_folders.push_back(node.data());
  const Result<ClusterFile> opened = open_folders(data_folders, cluster, verdict);
  TW_TRY(opened);
  TW_TRY(set_etcd_aside(folder));
  cluster = *opened;
  return cluster.write(cluster_file_in(folder));
}

Result<> end_all(const fs::path& folder) {
  const Process::Census census = Process::take_census();
  auto nodes = processes_in(folder / "nodes", census), etcd = processes_in(folder / "etcd", census);
  const Result<> nodes_ended = Process::end(nodes, SIGTERM);
  // etcd loses nothing by it. Asked politely, its members spend seconds handing leadership to each other.
  TW_TRY(Process::end(etcd, SIGKILL));
  mark_as_down(folder);
  return nodes_ended;
}

}  // namespace

Result<> up(const fs::path& given, const LocalOptions& options) {
  TW_TRY(check_etcd_version());
  if (options.is_backup && !fs::exists(cluster_file_in(given)))
    return bad_input(given.string() + " holds no cluster; give the copy of the --dir that you gave to `up`");
  const auto claimed = claim_folder(given);
  TW_TRY(claimed);
  const fs::path& folder = *claimed;
  const auto lock = platform::lock_folder(folder, patience);
  TW_TRY(lock);
  TW_TRY(check_contents(folder));
  TW_TRY(end_homeless(folder));
  const bool is_new = !fs::exists(cluster_file_in(folder));
  const auto settings = LocalSettings::update(folder, options);
  TW_TRY(settings);
  auto cluster = load_or_create_cluster_file(folder, *settings);
  TW_TRY(cluster);

  const Process::Census census = Process::take_census();
  for (Process& member : processes_in(folder / "etcd", census)) TW_TRY(member.check_no_stranger());
  TW_TRY(check_no_twin(folder, *cluster, *settings, census));
  TW_TRY(check_one_version(folder, *settings, census));
  TW_TRY(options.is_backup ? open_backup(folder, *cluster, options.verdict, census)
                           : open_if_linked(folder, census));
  TW_TRY(mark_as_up(folder));
  Result<> etcd = start_etcd(folder, *cluster, options.ends_with_caller, census);
  if (etcd || etcd.error().kind == Error::Kind::unavailable)
    etcd = check_awake(processes_in(folder / "etcd", census)).and_then([&] { return etcd; });
  // With a quorum, jobs can be read and deleted, which may be just what the last member needs.
  Result<> started = etcd;
  if (etcd || (!is_new && etcd_has_quorum(*cluster)))
    started = LocalNodes(folder, *settings, options.ends_with_caller, census)
                  .start_and_await(folder / new_mark_name);
  if (!started && is_new) TW_TRY(end_all(folder));
  TW_TRY(started);
  TW_TRY(check_awake(processes_in(folder / "nodes", census)));
  if (etcd || etcd.error().kind == Error::Kind::bad_input) return etcd;
  fmt::print(stderr,
             "tidewright: warning: a member of etcd has no vote: {}; run `up` again once that is mended\n",
             etcd.error().message);
  return {};
}

Result<> down(const fs::path& given) {
  std::error_code ignored;
  if (!fs::exists(cluster_file_in(given)) && !fs::exists(given / "nodes")) {
    const Result<bool> ended =
        end_homeless(fs::weakly_canonical(fs::absolute(given) / "nodes", ignored).parent_path());
    TW_TRY(ended);
    if (*ended) return {};
    return bad_input(given.string() + " holds no cluster; give the --dir that you gave to `tidewright up`");
  }
  const auto lock = platform::lock_folder(given, patience);
  TW_TRY(lock);
  TW_TRY(end_homeless(fs::canonical(given)));
  return end_all(fs::canonical(given));
}

}  // namespace tidewright::deploy
