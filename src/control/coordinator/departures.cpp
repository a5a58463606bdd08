#include "control/coordinator/departures.hpp"

#include <fmt/format.h>

#include "store/seeds.hpp"

namespace tidewright::control {

using membership::Service;

Result<std::set<NodeId>> Departures::ids_of(const std::vector<std::string>& addresses) const {
  std::set<NodeId> ids;
  for (const std::string& address : addresses) {
    const NodeId node = roster_.id_of(address);
    if (node >= nodes_.view().members.size())
      return bad_input(fmt::format("there is no node {}: `tidewright status` lists them", abridged(address)));
    ids.insert(node);
  }
  return ids;
}

Result<> Departures::check_who_stays(const std::set<NodeId>& leaving) const {
  const membership::View& view = nodes_.view();
  std::set<DiskId> disks;
  std::vector<NodeId> absent;
  for (NodeId node = 0; node < view.members.size(); ++node) {
    const Service service = roster_.coming_service(node);
    if (service == Service::draining || leaving.contains(node)) continue;
    if (view.alive(node))
      disks.insert(view.members[node].disk);
    else if (service == Service::serving)
      absent.push_back(node);
  }
  const auto too_few = [&](std::size_t needed, const std::string& why) -> Result<> {
    if (disks.size() + absent.size() < needed) return failure(why);
    // A cut link or a new coordinator makes nodes absent for a moment, so the client asks again.
    return unavailable(fmt::format("{}; node {} ({}) is absent, and would count if it came back", why,
                                   absent.front(), view.members[absent.front()].address));
  };
  if (disks.size() < 2)
    return too_few(2,
                   fmt::format("results need two nodes, and {} would stay: add nodes first", disks.size()));
  for (const auto& [id, job] : supervisors_) {
    if (job.state() == JobState::deleted || job.outline().copies <= disks.size()) continue;
    return too_few(job.outline().copies,
                   fmt::format("job {} asks for {} copies, and {} nodes would stay: add nodes, or delete it",
                               job_id_text(id), job.outline().copies, disks.size()));
  }
  return {};
}

Service Departures::service_after(const ask::SetService& change, NodeId node) const {
  const bool is_back = change.service == Service::forgotten &&
                       roster_.coming_service(node) == Service::serving && nodes_.view().alive(node) &&
                       roster_.coming_serial(nodes_.view().members[node].address) >= change.before;
  return is_back ? Service::serving : change.service;
}

Result<std::optional<Outdated>> Departures::begin(const ask::SetService& change) {
  const auto ids = ids_of(change.addresses);
  TW_TRY(ids);
  if (change.service > Service::forgotten) return bad_input("a node is serving, draining or forgotten");
  std::uint64_t serial = 0;
  bool is_repeated = change.before > 0;
  for (const NodeId node : *ids) {
    serial = std::max(serial, roster_.coming_serial(nodes_.view().members[node].address));
    is_repeated &= roster_.coming_service(node) == service_after(change, node);
  }
  const bool is_late = !ids->empty() && serial >= change.before;
  // A refusal says that nothing has changed, so what has been taken is not judged again.
  if (is_late && is_repeated) return std::nullopt;
  if (change.service == Service::draining) TW_TRY(check_who_stays(*ids));
  for (const NodeId node : *ids) {
    if (change.service != Service::forgotten || !nodes_.view().alive(node)) continue;
    // One that has just been stopped is soon found absent, so the client asks again.
    return unavailable(fmt::format("node {} ({}) is alive: drain it and stop it first", node,
                                   nodes_.view().members[node].address));
  }
  if (is_late) return Outdated{serial + 1};
  for (const NodeId node : *ids) roster_.set_service(node, change.service, serial);
  changed_at_ = nodes_.census().now;
  return std::nullopt;
}

bool Departures::is_made(const ask::SetService& change) const {
  const auto ids = ids_of(change.addresses);
  return ids && std::ranges::all_of(*ids, [&](NodeId node) {
           const membership::Member& member = nodes_.view().members[node];
           const Service service = service_after(change, node);
           return member.service == service && roster_.is_written(node) &&
                  member.service_serial == roster_.service_serial(node) && roster_.service(node) == service;
         });
}

Safety Departures::notes(Counted counted) const {
  const Census census = nodes_.census();
  const std::uint64_t all = store::sum_of_serials(census.view);
  std::vector<NodeId> noters;
  for (NodeId node = 0; node < census.nodes.size(); ++node)
    if ((census.view.*counted)(node) && census.nodes[node].status.disk.services_noted == all)
      noters.push_back(node);
  return sites_.safety_of(noters, census);
}

std::string Departures::why_it_may_hide(NodeId node, const Supervisor& job) const {
  const Census census = nodes_.census();
  const bool is_uncounted = has_uncounted_disk(node, job, roster_, census);
  const bool lacks_chunks = job.legs_missing() > 0 || is_uncounted;
  const bool lacks_seeds =
      job.may_need_seeds() && seeds_.shortfall(job.id(), job.outline(), census.now) == 0U;
  const auto because = [&](bool of_chunks, std::string_view sign, std::string_view remedy) {
    return fmt::format("{}, and job {} {} {}: {}, or delete the job, or stop the node and `forget` it", sign,
                       job_id_text(job.id()), of_chunks && job.legs_missing() == 0 ? "may lack" : "lacks",
                       of_chunks ? "chunks" : "seeds", remedy);
  };
  const store::Unseen& unseen = census.nodes[node].status.disk.unseen;
  const bool hides_chunks = lacks_chunks && unseen.includes(job.id());
  if (hides_chunks || (lacks_seeds && unseen.includes(store::seeds_id(job.id()))))
    return because(hides_chunks, "cannot read some files", "put them back, or mend its disk");
  if (is_uncounted || ((lacks_chunks || lacks_seeds) && roster_.had_another_disk(node, job.place())))
    return because(lacks_chunks, "had another data folder", "start it on that one");
  if (lacks_chunks && job.catalog().has_disputed_copy(node))
    return because(true, "has results that differ from another node's", "start the nodes that are away");
  // One that started on an old copy of its folder gives no sign. Only a process older than the job would.
  const bool would_know =
      !job.was_restored() &&
      roster_.has_run_since_before(node, census.view.members[node].incarnation, job.place());
  if ((lacks_chunks || lacks_seeds) && !would_know)
    return because(lacks_chunks, "may have files that it cannot see", "bring them back");
  return "";
}

Result<std::string> Departures::hindrance(const ask::Drained& question) const {
  const auto ids = ids_of(question.addresses);
  TW_TRY(ids);
  const Census census = nodes_.census();
  const auto of = [&](NodeId node, std::string_view what) {
    return fmt::format("node {} ({}) {}", node, census.view.members[node].address, what);
  };
  for (const NodeId node : *ids) {
    if (census.view.members[node].service != Service::draining)
      return failure(of(node, "is no longer draining: drain it again"));
  }
  for (const NodeId node : *ids) {
    // What it holds may be unknown, so nothing can be promised.
    if (!census.view.alive(node)) return of(node, "is absent: start it, or if it is dead, `forget` it");
    if (!census.nodes[node].status.ready) return of(node, "is checking its disk");
    if (census.nodes[node].status.homes > 0) return of(node, "is handing over the shards that it traces");
  }
  for (NodeId node = 0; node < census.nodes.size(); ++node)
    if (census.view.alive(node) && census.nodes[node].status.disk.noting)
      return of(node, "is noting the drain");
  if (notes(&membership::View::stays).copies == 0)
    return "no node that stays has noted the drain on its disk";

  std::size_t shards = 0;
  std::string other, lacking;
  for (const auto& [id, job] : supervisors_) {
    if (job.state() == JobState::deleted) continue;
    for (const NodeId node : *ids)
      if (const std::string why = why_it_may_hide(node, job); !why.empty()) lacking = of(node, why);
    shards += job.catalog().count_relying_on(*ids, census.view, census.spread());
    if (job.state() != JobState::running && job.catalog().has_single_copies())
      other = fmt::format("job {} has lost copies, which are being made again", job_id_text(id));
    const std::uint32_t seed_copies =
        job.may_need_seeds() ? seeds_.shortfall(id, job.outline(), census.now).value_or(0) : 0;
    if (seeds_.relies_on_leavers(id, job.outline(), census) ||
        (seed_copies > 0U && seed_copies < job.outline().copies))
      other = fmt::format("the seeds of job {} are being copied", job_id_text(id));
    // While jobs keep coming, there is always one whose deed is on its way.
    const auto leaves = [&](NodeId node) { return ids->contains(node); };
    if (job.is_open() && std::ranges::none_of(deeds_.living_holders(id), leaves)) continue;
    if (job.needs_outcomes() || !deeds_.lasting_safety(id).suffices(job.outline().copies))
      other = fmt::format("the record of job {} is being copied", job_id_text(id));
  }
  if (shards == 0) return other.empty() ? lacking : other;
  std::string text = fmt::format("{} shards are yet to be copied", shards);
  for (NodeId node = 0; node < census.nodes.size(); ++node) {
    const std::string& fault = census.nodes[node].status.disk.fault;
    if (census.view.stays(node) && !fault.empty()) return text + "; " + of(node, "takes none: " + fault);
  }
  return text;
}

std::uint64_t Departures::basis(const ask::Drained& question) const {
  const membership::View& view = nodes_.view();
  std::uint64_t basis = epoch_of(view.version) * view.members[view.coordinator].incarnation;
  for (const NodeId node : ids_of(question.addresses).value_or(std::set<NodeId>()))
    basis +=
        view.members[node].incarnation + view.members[node].absences + (view.alive(node) ? 0 : 1ULL << 32);
  return basis;
}

std::vector<Estate> Departures::estates(const ask::Drained& question) const {
  const std::set<NodeId> ids = ids_of(question.addresses).value_or(std::set<NodeId>());
  const auto any_leaves = [&](const std::vector<NodeId>& nodes) {
    return std::ranges::any_of(nodes, [&](NodeId node) { return ids.contains(node); });
  };
  std::vector<Estate> all;
  for (const auto& [id, job] : supervisors_) {
    if (job.state() == JobState::deleted) continue;
    const job::Job& outline = job.outline();
    const std::uint32_t shards = any_leaves(job.catalog().holders()) ? outline.shards() : 0;
    const std::uint32_t pieces =
        any_leaves(seeds_.living_holders(id, nodes_.view())) ? seed_pieces_of(outline) : 0;
    if (shards > 0 || pieces > 0 || any_leaves(deeds_.living_holders(id)))
      all.push_back({id, shards, outline.legs(), pieces, outline.copies, deeds_.needed(id)});
  }
  return all;
}

}  // namespace tidewright::control
