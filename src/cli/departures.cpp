// drain and forget.
#include <fmt/format.h>

#include "cli/arguments.hpp"
#include "cli/commands.hpp"
#include "deploy/etcd/hand_over.hpp"

namespace tidewright::cli {
namespace {

using namespace std::chrono_literals;
using membership::Member;
using membership::Service;
using Addresses = std::vector<std::string>;

struct Options {
  std::string cluster_file;
  std::vector<std::string> nodes;
  std::optional<std::string> zone;
  bool undo = false, absent = false;
  std::optional<double> timeout_s;
};

Result<Addresses> chosen(const Options& options, const membership::View& view) {
  Addresses addresses;
  const auto add = [&](const auto& fits) {
    const std::size_t before = addresses.size();
    for (NodeId node = 0; node < view.members.size(); ++node)
      if (fits(node, view.members[node])) addresses.push_back(view.members[node].address);
    return addresses.size() > before;
  };
  for (const std::string& name : options.nodes) {
    if (!add([&](NodeId node, const Member& member) {
          return name == member.address || name == std::to_string(node);
        }))
      return bad_input(
          fmt::format("there is no node '{}': give an address or a number from `tidewright status`", name));
  }
  const auto is_in_zone = [&](NodeId, const Member& member) {
    return (member.zone.empty() ? member.host : member.zone) == options.zone &&
           member.service != Service::forgotten;
  };
  const bool has_zone = options.zone && add(is_in_zone);
  if (options.absent)
    add([&](NodeId node, const Member& member) {
      return !view.alive(node) && member.service != Service::forgotten;
    });
  if (!options.zone) return addresses;
  // Only a node itself tells its zone, so one that has not come since all were stopped may be in any.
  Addresses unplaced;
  for (const Member& member : view.members) {
    if (member.host.empty() && member.service != Service::forgotten &&
        !(options.undo && member.service == Service::serving) &&
        std::ranges::count(addresses, member.address) == 0)
      unplaced.push_back(member.address);
  }
  if (!unplaced.empty()) {
    return unavailable(
        fmt::format("nothing is changed, since the zone of {} is not known until it is back: start it, "
                    "`forget` it if it is "
                    "gone for good, or name the nodes instead of their zone",
                    fmt::join(unplaced, " and of ")));
  }
  if (!has_zone)
    return bad_input(
        fmt::format("no node is in the zone '{}': `tidewright status` lists them", *options.zone));
  return addresses;
}

// Those of the nodes that run a member of etcd, which cannot be moved this way.
Result<Addresses> members_among(const Addresses& leaving, const platform::ClusterFile& file,
                                const control::ClusterStatus& cluster) {
  Addresses members;
  std::size_t staying = 0;
  for (const platform::ClusterFile::EtcdMember& member : file.etcd) {
    const auto& nodes = cluster.view.members;
    const auto node =
        static_cast<NodeId>(std::ranges::find(nodes, member.node, &Member::address) - nodes.begin());
    if (std::ranges::count(leaving, member.node) > 0)
      members.push_back(member.node);
    else if (cluster.view.stays(node) && std::ranges::count(cluster.etcd_lacks, member.client) == 0)
      ++staying;
  }
  if (members.empty() || 2 * staying > file.etcd.size()) return members;
  return failure(
      fmt::format("without {}, etcd would have {} of its {} members, and no quorum: leave its nodes out",
                  fmt::join(members, " and "), staying, file.etcd.size()));
}

// A read that is asked while etcd elects a leader is never answered, so such a roll may miss sound members.
bool lacks_most(const Addresses& lacking, const platform::ClusterFile& file) {
  return 2 * lacking.size() > file.etcd.size();
}

// The members of etcd that serve no read now. The coordinator takes seconds to miss one that hangs.
Result<Addresses> call_roll_once(client::Connection& connection) {
  const auto lacking = std::make_shared<Result<Addresses>>(unavailable("etcd's members do not answer"));
  connection.registry().call_roll([lacking](Addresses members) { *lacking = std::move(members); });
  connection.run_until([&] { return lacking->has_value(); }, 1min);
  return *lacking;
}

Result<Addresses> call_roll(client::Connection& connection) {
  constexpr int calls_max = 3;
  Result<Addresses> lacking = call_roll_once(connection);
  for (int calls = 1; calls < calls_max && lacking && lacks_most(*lacking, connection.cluster()); ++calls)
    lacking = call_roll_once(connection);
  return lacking;
}

Result<> await_drained(client::Client& client, const Addresses& addresses, std::optional<double> timeout_s) {
  const platform::Instant began = client.connection().clock().now();
  std::string told;
  for (platform::Duration told_at{};; client.connection().run_until([] { return false; }, 200ms)) {
    const platform::Instant asked_at = client.connection().clock().now();
    const Result<control::Departure> departure = client.departure(addresses, [&] {
      const platform::Instant now = client.connection().clock().now();
      return !timeout_s || platform::seconds(now - began) < *timeout_s || now - asked_at < 5s;
    });
    if (!departure && departure.error().kind != Error::Kind::unavailable)
      return tl::unexpected(departure.error());
    const std::string& hindrance = departure ? departure->hindrance : departure.error().message;
    if (departure && hindrance.empty()) return {};
    const platform::Duration waited = client.connection().clock().now() - began;
    if (timeout_s && platform::seconds(waited) >= *timeout_s)
      return unavailable("not yet safe to stop, and the drain goes on: " + hindrance);
    if (hindrance == told || waited - told_at < 2s) continue;
    fmt::print(stderr, "{}\n", hindrance);
    told = hindrance;
    told_at = waited;
  }
}

Result<> drain(client::Client& client, const Addresses& addresses, const Options& options) {
  const auto check_etcd = [&](const Addresses& also_lacking) {
    return client.cluster_status().and_then([&](control::ClusterStatus cluster) {
      if (lacks_most(cluster.etcd_lacks, client.connection().cluster())) cluster.etcd_lacks.clear();
      cluster.etcd_lacks.insert(cluster.etcd_lacks.end(), also_lacking.begin(), also_lacking.end());
      return members_among(addresses, client.connection().cluster(), cluster);
    });
  };
  const auto check_etcd_now = [&] {
    const Result<Addresses> members = check_etcd({});
    return members && !members->empty() ? call_roll(client.connection()).and_then(check_etcd) : members;
  };
  TW_TRY(check_etcd_now());
  TW_TRY(client.set_service(addresses, Service::draining));
  TW_TRY(await_drained(client, addresses, options.timeout_s));
  Result<Addresses> members = check_etcd_now();  // another may have gone meanwhile
  if (members && !members->empty())
    members = deploy::hand_over_etcd(client.connection().cluster(), *members).map([&] { return *members; });
  if (!members)
    return failure("not safe to stop, and the drain goes on until `drain --undo`: " +
                   members.error().message);
  for (const std::string& member : *members)
    fmt::print(stderr, "tidewright: {} runs a member of etcd, so bring a node back at that address\n",
               member);
  return {};
}

// Takes the names of disks that a new etcd awaits out of the options, unless an absent node has that name
// too.
store::DiskAddresses take_awaited(Options& options, const control::ClusterStatus& cluster) {
  store::DiskAddresses disks;
  std::set<std::string> taken;
  for (const auto& [disk, address] : cluster.awaited) {
    const std::string id = fmt::format("{:016x}", disk);
    const auto is_named = [&, &address = address](const std::string& name) {
      return name == id || name == address;
    };
    if (options.absent || std::ranges::any_of(options.nodes, is_named)) disks[disk] = address;
    taken.insert({id, address});
  }
  for (const Member& member : cluster.view.members)
    if (member.standing == membership::Standing::absent) taken.erase(member.address);
  std::erase_if(options.nodes, [&](const std::string& name) { return taken.contains(name); });
  return disks;
}

Result<> set_service(Options options, Service service) {
  if (options.nodes.empty() && !options.zone && !options.absent)
    return bad_input("name the nodes, by the addresses or numbers that `tidewright status` shows");
  const auto client = open_client(options.cluster_file);
  TW_TRY(client);
  const auto cluster = (*client)->confirmed_nodes();
  TW_TRY(cluster);
  const bool is_forgetting = service == Service::forgotten;
  store::DiskAddresses disks = is_forgetting ? take_awaited(options, *cluster) : store::DiskAddresses();
  const Result<Addresses> addresses = chosen(options, cluster->view);
  TW_TRY(addresses);
  for (const auto& [disk, address] : cluster->awaited)
    if (is_forgetting && std::ranges::count(*addresses, address) > 0) disks[disk] = address;
  TW_TRY(service == Service::draining ? drain(**client, *addresses, options)
                                      : (*client)->set_service(*addresses, service));
  if (is_forgetting && (!cluster->knows_jobs || options.absent))
    TW_TRY((*client)->forget_disks(disks, options.absent));
  for (const auto& [disk, address] : disks) fmt::print("disk {:016x} is forgotten\n", disk);
  for (const std::string& address : *addresses)
    fmt::print("{} is {}\n", address, service == Service::draining ? "safe to stop" : name_of(service));
  return {};
}

std::shared_ptr<Options> declare(CLI::App& command) {
  auto options = std::make_shared<Options>();
  command.add_option("NODE", options->nodes, "Addresses or numbers, as `status` shows them");
  command.add_option("--zone", options->zone, "All the nodes of this zone")->type_name("NAME");
  add_cluster_option(command, options->cluster_file);
  return options;
}

}  // namespace

void add_drain(CLI::App& app, Action& action) {
  CLI::App& command = *app.add_subcommand(
      "drain", "Move nodes' work and copies to others, and wait until they are safe to stop");
  const std::shared_ptr<Options> options = declare(command);
  CLI::Option* timeout =
      command
          .add_option("--timeout", options->timeout_s, "Give up waiting after this long; the drain goes on")
          ->type_name("SECONDS")
          ->check(CLI::NonNegativeNumber.description(""));
  command.add_flag("--undo", options->undo, "Let them take work and copies again")->excludes(timeout);
  command.footer(
      "Exits 0 only when they are safe to stop.\n\nExample:\n  tidewright drain n7:7400 && ssh n7 systemctl "
      "stop tidewright");
  when_chosen(command, action, [options] {
    return set_service(*options, options->undo ? Service::serving : Service::draining);
  });
}

void add_forget(CLI::App& app, Action& action) {
  CLI::App& command = *app.add_subcommand("forget", "Remove nodes that are gone for good");
  const std::shared_ptr<Options> options = declare(command);
  command.add_flag("--absent", options->absent,
                   "All the nodes that are absent, and all the disks that a new etcd awaits");
  command.footer(
      "It erases nothing, and a node that comes back joins as usual. But a new etcd goes on without whatever "
      "a forgotten disk alone knew, such as a job or its deletion. Such a disk may also be named by its "
      "id.\n\nExample:\n  tidewright forget "
      "n7:7400");
  when_chosen(command, action, [options] { return set_service(*options, Service::forgotten); });
}

}  // namespace tidewright::cli
