#include "supply/relay.hpp"

namespace tidewright::supply {
namespace {

// Time is counted in ticks, so that our own pause is not held against the owner.
constexpr platform::Duration tick = std::chrono::milliseconds(250);
// A busy owner is worth waiting for, since its askers would only add to its queue. They notice a lost one.
constexpr int silent_ticks_max = 16;

}  // namespace

Relay::Relay(platform::Platform platform, SlabCache& cache, Ticket first_ticket, Listener listener)
    : network_(platform.network),
      cache_(cache),
      listener_(std::move(listener)),
      next_ticket_(first_ticket),
      ticker_(platform.clock.alarm([this] {
        give_up_where([](Request& request) { return ++request.ticks > silent_ticks_max; });
        if (!requests_.empty()) ticker_->set(tick);
      })) {}

SlabId Relay::id_of(const Shelf& shelf, field::SlabKey slab) {
  const SlabId own = shelf.identity_of(slab);
  return {~own[0], own[1] ^ shelf.id};
}

// Each is a stretch of the slab's floats, x fastest.
void Relay::add_parts(const std::shared_ptr<Coming>& coming, field::SlabKey key, Ask& ask, Request& request) {
  const field::Slab& slab = *coming->slab;
  const field::Index& whole = slab.box.size;
  field::Index most{}, at{};
  for (std::int32_t a = 0, room = field::part_bytes_max / sizeof(float); a < 3; room /= whole[a++])
    most[a] = std::clamp(room, 1, whole[a]);
  float* to = slab.values.get();
  for (at[2] = 0; at[2] < whole[2]; at[2] += most[2])
    for (at[1] = 0; at[1] < whole[1]; at[1] += most[1])
      for (at[0] = 0; at[0] < whole[0]; at[0] += most[0]) {
        field::Box box;
        for (int a = 0; a < 3; ++a)
          box.first[a] = slab.box.first[a] + at[a], box.size[a] = std::min(most[a], whole[a] - at[a]);
        ask.wants.push_back({key.variable, key.slab, box});
        request.places.push_back({coming, {std::exchange(to, to + box.points()), box.points()}});
        ++coming->parts_missing;
      }
}

bool Relay::fetch(const std::shared_ptr<Shelf>& shelf, platform::Peer owner,
                  std::span<const field::SlabKey> slabs) {
  std::map<SlabId, field::SlabKey> missing;
  std::size_t bytes = coming_bytes_;
  for (const field::SlabKey key : slabs)
    if (const SlabId id = id_of(*shelf, key); !coming_.contains(id) && missing.emplace(id, key).second)
      bytes += field::Slabs(shelf->field(), key).bytes();
  if (missing.empty()) return true;
  // The node's own reads may take half of the cache. Pieces that hold many snapshots are dear to read again.
  const double evicts_beyond = shelf->field().files.slab_snapshots_max() > 1 ? Cursors::never : 0;
  if (bytes > cache_.bytes_max() / 4 || !cache_.make_room(bytes, evicts_beyond)) return false;

  const std::uint32_t member = slabs[0].member, snapshot = slabs[0].snapshot;
  Ask ask{shelf->id, next_ticket_, member, snapshot, snapshot, Ask::a_step_waits, {}, Ask::Kind::by_a_deputy};
  Request request{shelf};
  for (const field::SlabKey key : slabs) {
    const auto wanted = missing.extract(id_of(*shelf, key));
    if (!wanted) continue;
    const field::Box box = field::Slabs(shelf->field(), key).box(key.slab);
    const auto slab = std::make_shared<field::Slab>(
        field::Slab{.box = box,
                    .values = {new float[box.points()], std::default_delete<float[]>()},
                    .bytes = box.points() * sizeof(float),
                    .strides = {1, box.size[0], std::ptrdiff_t{box.size[0]} * box.size[1]}});
    add_parts(
        std::make_shared<Coming>(Coming{wanted.key(), Moment::of(shelf->field(), member, snapshot), slab}),
        key, ask, request);
  }
  request.unmet = request.places.size();
  if (request.unmet > wants_per_ask_max ||
      !network_.send(owner, platform::Channel::wind, wire::encode(Message{std::move(ask)})))
    return false;
  for (const Place& place : request.places) coming_.insert(place.coming->id);
  coming_bytes_ = bytes;
  const Ticket first = std::exchange(next_ticket_, next_ticket_ + request.unmet);
  requests_.emplace(first, std::move(request));
  if (!ticker_->is_set()) ticker_->set(tick);
  return true;
}

void Relay::on_part(Ticket ticket, ByteView floats) {
  auto found = requests_.upper_bound(ticket);
  if (found == requests_.begin()) return;
  auto& [first, request] = *--found;
  if (ticket - first >= request.places.size()) return;
  Place& place = request.places[ticket - first];
  if (!place.coming || floats.size() != place.floats.size_bytes()) return;
  std::memcpy(place.floats.data(), floats.data(), floats.size());
  request.shelf->bytes_loaded += floats.size();
  request.ticks = 0;
  const std::shared_ptr<Coming> coming = std::move(place.coming);
  if (--request.unmet == 0) requests_.erase(found);
  if (--coming->parts_missing == 0) end(*coming, true);
}

void Relay::on_refusal(Ticket request) {
  if (const auto found = requests_.find(request); found != requests_.end())
    give_up_where([refused = &found->second](const Request& one) { return &one == refused; });
}

void Relay::close(JobId job) {
  give_up_where([job](const Request& request) { return request.shelf->id == job; });
}

void Relay::end(const Coming& coming, bool is_whole) {
  if (coming_.erase(coming.id) == 0) return;
  coming_bytes_ -= coming.slab->bytes;
  if (is_whole) cache_.add(coming.id, coming.moment, coming.slab);
  listener_(coming.id, is_whole ? coming.slab : nullptr);
}

void Relay::give_up_where(const std::function<bool(Request&)>& condition) {
  for (auto next = requests_.begin(); next != requests_.end();) {
    if (!condition(next++->second)) continue;
    for (const auto request = requests_.extract(std::prev(next));
         const Place& place : request.mapped().places)
      if (place.coming) end(*place.coming, false);
  }
}

}  // namespace tidewright::supply
