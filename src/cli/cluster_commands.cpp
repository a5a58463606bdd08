// up, down, init, begin, move, share, node, and the message that a crashed node sends.
#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "backup/errands.hpp"
#include "cli/arguments.hpp"
#include "cli/commands.hpp"
#include "client/results.hpp"
#include "deploy/etcd/data_folder.hpp"
#include "deploy/etcd/headroom.hpp"
#include "deploy/etcd/supervisor.hpp"
#include "deploy/etcd_program.hpp"
#include "deploy/folders.hpp"
#include "deploy/generation.hpp"
#include "deploy/local_cluster.hpp"
#include "deploy/move.hpp"
#include "deploy/opening.hpp"
#include "deploy/process.hpp"
#include "export/scribe.hpp"
#include "node/crash_notes.hpp"
#include "node/serve.hpp"
#include "platform/real/address.hpp"
#include "platform/real/services.hpp"

namespace tidewright::cli {
namespace {

namespace fs = std::filesystem;
using platform::ClusterFile;

bool share_a_disk(const fs::path& one, const fs::path& other) {
  using Status = struct stat;
  Status first{}, second{};
  return ::stat(one.c_str(), &first) == 0 && ::stat(other.c_str(), &second) == 0 &&
         first.st_dev == second.st_dev;
}

// Of each of the members that share this folder's disk, and have their data in these `members`.
control::EtcdRoom room_in(const fs::path& folder, const std::vector<fs::path>& members, std::size_t disks) {
  constexpr std::uint64_t margin_bytes = 16 * MiB;  // for deletions, and all else that is never refused
  std::error_code error;
  const fs::space_info space = fs::space(folder, error);
  if (error || space.capacity == 0) return {};
  const std::uint64_t share =
      (space.available - std::min<std::uint64_t>(space.available, margin_bytes)) / members.size();
  std::uint64_t unused = 0;
  if (share < GiB) {  // or it matters too little to open etcd's files for every report
    unused = UINT64_MAX;
    for (const fs::path& data : members) unused = std::min(unused, deploy::unused_log_bytes_in(data));
  }
  return {control::room_for_entries(share, unused), static_cast<std::uint32_t>(disks)};
}

constexpr std::size_t log_bytes_max = 4 * MiB;  // and as much again in the file before it

struct NodeOptions {
  std::string cluster_file, data, log;
  node::Settings settings{.threads = std::uint16_t(deploy::usable_cores())};
  unsigned nodes_here = 1;
  bool trust_etcd_disk = false;
};

Result<> start_log(const std::string& file) {
  spdlog::file_event_handlers handlers;
  // Last words, which go to standard error, belong in the newest file.
  handlers.after_open = [](const spdlog::filename_t&, std::FILE* opened) {
    ::dup2(::fileno(opened), STDERR_FILENO);
  };
  try {
    spdlog::set_default_logger(
        file.empty() ? spdlog::stderr_logger_mt("node")
                     : spdlog::rotating_logger_mt("node", file, log_bytes_max, 1, false, handlers));
  } catch (const spdlog::spdlog_ex& error) {
    return failure(error.what());
  }
  spdlog::set_pattern("%Y-%m-%d %T.%e %l: %v");
  spdlog::flush_on(spdlog::level::trace);
  return {};
}

// For `export --parallel`, `backup` and `restore`. It works as a client of its own cluster.
std::shared_ptr<exports::Scribe> make_scribe(platform::Network& network, const fs::path& cluster_file,
                                             const ClusterFile& cluster) {
  const auto open = [=](JobId id) -> Result<exports::Scribe::Readable> {
    const auto client = std::make_shared<client::Client>(client::Connection::open(cluster_file, cluster));
    const auto results = client::Results::open(*client, id);
    TW_TRY(results);
    const auto source = [client, results](job::TrajectoryRange range, const job::TrackSink& sink) {
      return results->source()(range, sink);
    };
    const auto selected = [client, results](const job::Selection& part) {
      return results->selected(part, {});
    };
    return exports::Scribe::Readable{results->job(), source, selected};
  };
  return std::make_shared<exports::Scribe>(network, open, exports::Scribe::usual_patience,
                                           backup::errand_runner(cluster_file, cluster));
}

Result<> run_node(NodeOptions options) {
  if (options.cluster_file.empty()) return bad_input("give --cluster FILE, as written by `tidewright init`");
  TW_TRY(deploy::check_private(options.cluster_file));
  const auto cluster = ClusterFile::load(options.cluster_file);
  const auto address = platform::Address::parse(options.settings.address);
  TW_TRY(cluster);
  TW_TRY(address);
  if (cluster->credentials.read_only)
    return bad_input(options.cluster_file + " can only read; a node needs the cluster's own file");
  if (address->is_wildcard()) {
    return bad_input("--listen is also how the others reach this node; give this machine's name or address");
  }
  if (options.settings.host.empty()) options.settings.host = address->host;
  TW_TRY(deploy::check_not_superseded(options.data, *cluster));
  const auto data = deploy::claim_folder(options.data, deploy::check_data_folder);
  TW_TRY(data);
  const auto lock = platform::lock_against_other_machines(*data);
  TW_TRY(lock);
  TW_TRY(deploy::check_same_opening(*data, *cluster));
  TW_TRY(deploy::enter_generation(*data, *cluster));
  TW_TRY(deploy::mark_opening(*data, *cluster));
  std::error_code ignored;
  const bool cache_is_gone =
      fs::is_symlink(*data / "cache", ignored) && !fs::exists(*data / "cache", ignored);
  if (options.settings.cache_disk_bytes > 0 && !cache_is_gone) TW_TRY(deploy::claim_folder(*data / "cache"));
  TW_TRY(start_log(options.log));
  if (cache_is_gone && std::exchange(options.settings.cache_disk_bytes, 0) > 0)
    spdlog::warn("{} is a link that leads nowhere, so there is no disk cache", (*data / "cache").string());
  options.settings.crashes = node::read_crash_notes(*data, options.settings.address);
  node::keep_crash_notes(
      *data, {deploy::own_program(), "crashed", "--cluster", options.cluster_file, options.settings.address});

  const std::jthread watch =
      cluster->etcd.front().node.empty() ? std::jthread() : deploy::end_when_superseded(*data, *cluster);
  std::unique_ptr<deploy::EtcdSupervisor> etcd;
  std::jthread headroom;
  const auto member =
      std::ranges::find(cluster->etcd, options.settings.address, &ClusterFile::EtcdMember::node);
  if (member != cluster->etcd.end()) {
    const fs::path folder = deploy::generation_folder(*data, *cluster) / "etcd";
    TW_TRY(deploy::check_etcd_version());
    TW_TRY(deploy::claim_folder(folder));
    auto started = deploy::EtcdSupervisor::start(*cluster, member - cluster->etcd.begin(), folder,
                                                 options.trust_etcd_disk, *spdlog::default_logger_raw());
    TW_TRY(started);
    etcd = std::move(*started);
    headroom = deploy::keep_headroom(*cluster, {{member - cluster->etcd.begin(), folder}});
    options.settings.spared_disk_bytes = deploy::EtcdSupervisor::rejoining_bytes;
    options.settings.etcd_fault = [&etcd] { return etcd->fault(); };
    options.settings.etcd_room =
        std::bind_front(room_in, folder, std::vector{folder / "data"}, cluster->etcd.size());
  } else if (!cluster->etcd.front().node.empty() &&
             fs::space(*data, ignored).capacity / 2 >= deploy::EtcdSupervisor::rejoining_bytes) {
    // A move may give it a member. A smaller disk could not hold one beside any results.
    options.settings.spared_disk_bytes = deploy::EtcdSupervisor::rejoining_bytes;
  }
  const fs::path beside = fs::absolute(options.cluster_file, ignored).replace_filename("etcd");
  if (cluster->etcd.front().node.empty() && fs::exists(beside / "0" / "data", ignored)) {
    std::vector<fs::path> members(cluster->etcd.size());
    std::map<std::size_t, fs::path> folders;
    for (std::size_t index = 0; index < members.size(); ++index) {
      folders[index] = beside / std::to_string(index);
      members[index] = folders[index] / "data";
    }
    headroom = deploy::keep_headroom(*cluster, folders);
    options.settings.etcd_room = std::bind_front(room_in, beside, members, 1);
    options.settings.seed_folder = beside.parent_path() / deploy::seed_folder_name;
  }
  if (cluster->etcd.front().node.empty() && share_a_disk(*data, beside)) {
    // The members that `up` starts lie beside the cluster file. A small disk has little left beside them.
    options.settings.spared_disk_bytes = std::clamp<std::uint64_t>(
        fs::space(*data, ignored).capacity / 16, 16 * MiB, deploy::EtcdSupervisor::rejoining_bytes);
  }
  return node::serve(*cluster, *data, options.settings, [&](platform::Network& network) {
    return make_scribe(network, options.cluster_file, *cluster);
  });
}

Result<> write_cluster_file(const std::string& path, const std::vector<std::string>& etcd_nodes) {
  if (fs::exists(path))
    return bad_input(path + " exists, and may hold a cluster's only keys; choose another name");
  const auto etcd = deploy::etcd_beside(etcd_nodes);
  TW_TRY(etcd);
  TW_TRY(ClusterFile::create(path, *etcd, etcd_nodes));
  return {};
}

void add_etcd_option(CLI::App& command, std::vector<std::string>& nodes) {
  command
      .add_option("--etcd", nodes,
                  "The 1, 3 or 5 nodes that also run etcd, on ports 1000, 2000 and 3000 above their own")
      ->required()
      ->delimiter(',')
      ->type_name("HOST:PORT");
}

void add_backup_options(CLI::App& command, bool& is_backup, deploy::Verdict& verdict, const char* help) {
  CLI::Option* backup = command.add_flag("--backup", is_backup, help);
  CLI::Option* keep =
      command.add_flag("--keep", verdict.keep, "Keep the jobs that the back-up holds, but notes as deleted");
  command.add_flag("--drop", verdict.drop, "Erase those")->needs(backup)->excludes(keep->needs(backup));
}

}  // namespace

void add_up(CLI::App& app, Action& action) {
  struct Options : deploy::LocalOptions {
    std::string folder;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& up = *app.add_subcommand("up", "Start a cluster on this machine, or restart what has stopped");
  up.footer(
      "Example: tidewright up --dir /tmp/tw --nodes 8 && export TIDEWRIGHT_CLUSTER=/tmp/tw/cluster.toml");
  up.add_option("--dir", options->folder, "The cluster's folder")->required()->type_name("DIR");
  up.add_option("--nodes", options->nodes, "How many: at least 2. More than before adds nodes");
  add_backup_options(up, options->is_backup, options->verdict,
                     "The folder is a back-up: make it a cluster of its own, with new keys");
  add_resource_options(up, *options, "Stepping threads in each node (default: its share of the cores)");
  add_trust_option(up);
  when_chosen(up, action, [options] { return deploy::up(options->folder, *options); });
}

void add_down(CLI::App& app, Action& action) {
  const auto folder = std::make_shared<std::string>();
  CLI::App& down = *app.add_subcommand("down", "Stop a cluster that `up` started, and keep its data");
  down.footer("Example: tidewright down --dir /tmp/tw");
  down.add_option("--dir", *folder, "The cluster's folder")->required()->type_name("DIR");
  when_chosen(down, action, [folder] { return deploy::down(deploy::through_dead_links(*folder)); });
}

void add_init(CLI::App& app, Action& action) {
  struct Options {
    std::string path;
    std::vector<std::string> etcd_nodes;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& init = *app.add_subcommand("init", "Write the cluster file for a cluster on several machines");
  init.footer(
      "Example: tidewright init --cluster cluster.toml --etcd a:7400,b:7400,c:7400\n"
      "Then run `tidewright node` on each machine, and `tidewright begin` once.");
  init.add_option("--cluster", options->path, "The file to write")->required()->type_name("FILE");
  add_etcd_option(init, options->etcd_nodes);
  when_chosen(init, action, [options] { return write_cluster_file(options->path, options->etcd_nodes); });
}

void add_begin(CLI::App& app, Action& action) {
  const auto cluster_file = std::make_shared<std::string>();
  CLI::App& begin = *app.add_subcommand("begin", "Found a new cluster, once its first nodes run");
  begin.footer(
      "Only you can tell a new cluster from one whose disks are late or were wiped. If this one has had "
      "jobs, "
      "start the nodes that have its data folders instead.\n\nExample: tidewright begin --cluster "
      "cluster.toml");
  add_cluster_option(begin, *cluster_file);
  when_chosen(begin, action, [cluster_file] {
    return open_client(*cluster_file).and_then([](const auto& client) { return client->begin(); });
  });
}

void add_move(CLI::App& app, Action& action) {
  const auto move = std::make_shared<deploy::Move>();
  CLI::App& command = *app.add_subcommand("move", "Give a stopped cluster, or a back-up, to other machines");
  command.footer(
      "Example: tidewright move --cluster cluster.toml --etcd x:7400,y:7400,z:7400 --nodes 5 --data "
      "/shared/tw\n"
      "Then run `tidewright node` with the new file, on /shared/tw/0 to /shared/tw/4.");
  command.add_option("--cluster", move->cluster_file, "The cluster file, which is rewritten with new keys")
      ->required()
      ->type_name("FILE");
  add_etcd_option(command, move->etcd_nodes);
  command.add_option("--nodes", move->nodes, "How many nodes you will start, in all")
      ->required()
      ->check(CLI::Range(2, 16384));
  command
      .add_option("--data", move->data, "If one folder holds all the data folders: deal them to that many")
      ->type_name("DIR");
  add_backup_options(command, move->is_backup, move->verdict,
                     "The file and the folders are copies, whose cluster may still run. Needs --data");
  add_trust_option(command);
  when_chosen(command, action, [move] { return deploy::move_cluster(*move); });
}

void add_share(CLI::App& app, Action& action) {
  struct Options {
    std::string cluster_file, out;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& share =
      *app.add_subcommand("share", "Write a cluster file that can only read results and status");
  share.footer("Example: tidewright share --cluster cluster.toml -o reader.toml");
  add_cluster_option(share, options->cluster_file);
  share.add_option("-o,--output", options->out, "The file to write")->required()->type_name("FILE");
  when_chosen(share, action, [options]() -> Result<> {
    if (fs::exists(options->out)) return bad_input(options->out + " exists; choose another name");
    const auto client = open_client(options->cluster_file);
    TW_TRY(client);
    return (*client)->connection().cluster().write_for_readers(options->out);
  });
}

void add_crashed(CLI::App& app, Action& action) {
  struct Options {
    std::string cluster_file, address, job, note;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("crashed", "What a node runs as it crashes, to tell the others")->group("");
  add_cluster_option(command, options->cluster_file);
  command.add_option("ADDRESS", options->address)->required();
  command.add_option("ID", options->job)->required();
  command.add_option("NOTE", options->note)->required();
  when_chosen(command, action, [options]() -> Result<> {
    const Result<JobId> id = job_id_in(options->job);
    TW_TRY(id);
    const auto client = open_client(options->cluster_file);
    TW_TRY(client);
    return (*client)->report(node::crash_in(options->note, *id, options->address));
  });
}

void add_node(CLI::App& app, Action& action) {
  const auto options = std::make_shared<NodeOptions>();
  CLI::App& node = *app.add_subcommand("node", "Run one node in the foreground");
  node.footer("Example: tidewright node --cluster cluster.toml --data /scratch/tw --listen $(hostname):7400");
  add_cluster_option(node, options->cluster_file);
  node.add_option("--data", options->data, "Its own folder, best on a local disk")
      ->required()
      ->type_name("DIR");
  node.add_option("--listen", options->settings.address, "Where the others reach it")
      ->required()
      ->type_name("HOST:PORT");
  add_resource_options(node, options->settings, "Stepping threads (default: one for each core)");
  node.add_option("--nodes-here", options->nodes_here,
                  "How many nodes share its cores and memory (default 1)")
      ->check(CLI::PositiveNumber.description(""));
  node.add_option("--host", options->settings.host,
                  "Nodes with the same host may fail together (default: HOST)");
  node.add_option("--zone", options->settings.zone,
                  "Its rack, or other hosts that may fail together. Copies go to different zones")
      ->type_name("NAME")
      ->check([](const std::string& zone) {
        const bool is_plain = std::ranges::none_of(zone, [](unsigned char each) { return each <= ' '; });
        return is_plain && !zone.empty() && zone.size() <= 64
                   ? ""
                   : "give a name of 1 to 64 bytes, with no spaces";
      });
  node.add_option("--log", options->log, "Log to this file, of bounded size, and not to standard error")
      ->type_name("FILE");
  // Lets etcd come back from a stop of all though a member's machine is gone. Off, since a disk that is an
  // old copy could then vote, and lose what was confirmed. Turn it on for one start, if that machine cannot
  // be replaced and no disk was restored. No gain was measured. See journal/starting-etcd-safely.md.
  node.add_flag(
      "--trust-etcd-disk", options->trust_etcd_disk,
      "Start its etcd member without waiting for the others. Only if its data is surely not an old copy");
  add_trust_option(node);
  when_chosen(node, action, [&node, options] {
    node::Settings& settings = options->settings;
    const deploy::NodeMemory usual =
        deploy::default_memory(deploy::Machine::here(), options->nodes_here, settings.threads);
    if (node.count("--field-memory") == 0) settings.field_memory_bytes = usual.field_bytes;
    if (node.count("--particle-memory") == 0) settings.particle_memory_bytes = usual.particle_bytes;
    // Nodes that are started one by one may each be pinned to other cores.
    settings.cores = options->nodes_here > 1 ? deploy::usable_cores() : std::thread::hardware_concurrency();
    return run_node(*options);
  });
}

}  // namespace tidewright::cli
