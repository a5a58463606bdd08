#include "platform/overlay.hpp"

#include <algorithm>
#include <utility>

#include "base/wire.hpp"

namespace tidewright::platform {
namespace {

constexpr std::uint64_t envelope_mark = ~std::uint64_t{0};
// Every living node is within two links of the coordinator, and so within four of any other.
constexpr std::size_t relays_max = 3;
constexpr std::size_t far_clients_max = 1024;  // the oldest is forgotten, and asks again
constexpr Duration pause_in_frame_max = std::chrono::seconds(2);

bool is_client(const std::string& name) { return name.starts_with('#'); }

}  // namespace

struct Overlay::Envelope {
  std::optional<Probe> probe;
  bool is_answer = false;  // to a probe
  Path path;               // from the sender to the addressee; empty if it goes directly
  std::uint8_t at = 1;     // the place in that of the node that it is sent to
  // Set by the relay beside a client.
  Peer connection = 0;
  bool read_only = false;

  void serialize(auto& archive) { archive(probe, is_answer, path, at, connection, read_only); }
};

Overlay::Overlay(Clock& clock, Network& direct, std::string address, std::uint64_t random)
    : clock_(clock),
      direct_(direct),
      name_(address.empty() ? "#" + std::to_string(random) : std::move(address)),
      table_(clock, *this, std::hash<std::string>()(name_)) {
  for (std::size_t channel = 0; channel < channel_count; ++channel) {
    inlets_[channel].owner = this;
    inlets_[channel].channel = Channel(channel);
    direct.listen(Channel(channel), inlets_[channel]);
  }
}

std::optional<Overlay::Envelope> Overlay::take_envelope(ByteView& frame) {
  if (frame.size() < sizeof envelope_mark || load<std::uint64_t>(frame.data()) != envelope_mark)
    return std::nullopt;
  Envelope envelope;
  wire::Reader reader(frame.subspan(sizeof envelope_mark));
  try {
    reader(envelope);
  } catch (const cereal::Exception&) {
    return Envelope();  // which asks for nothing
  }
  frame = frame.last(reader.left());
  return envelope;
}

ByteView Overlay::contents_of(ByteView frame) {
  take_envelope(frame);
  return frame;
}

void Overlay::listen(Channel channel, Receiver& receiver) { receivers_[std::size_t(channel)] = &receiver; }

Peer Overlay::peer(std::string_view address) {
  const Peer peer = direct_.peer(address);
  if (address == name_) return peer;
  arrivals_.try_emplace(peer);  // it has one already if it was heard from before it was named
  table_.name(peer, address);
  return peer;
}

Peer Overlay::first_stop(Peer to) const {
  if (const auto client = far_clients_.find(to); client != far_clients_.end())
    return client->second.way.first;
  const Reachability::Way* way = table_.detour_to(to);
  return way == nullptr ? to : way->first;
}

Overlay::Envelope Overlay::envelope_for(const std::string& addressee, const Path& relays) const {
  Envelope envelope;
  if (relays.empty()) return envelope;
  envelope.path = {name_};
  envelope.path.insert(envelope.path.end(), relays.begin(), relays.end());
  envelope.path.push_back(addressee);
  return envelope;
}

bool Overlay::post(Peer to, Channel channel, const Envelope& envelope, std::vector<SharedView> frame) {
  Bytes head;
  wire::Writer{head}(envelope_mark, envelope);
  return head.size() + size_of(frame) <= frame_bytes_max &&
         direct_.send_pieces(to, channel, std::move(head), std::move(frame));
}

bool Overlay::send_pieces(Peer to, Channel channel, Bytes head, std::vector<SharedView> pieces) {
  const auto whole = [&] {
    pieces.emplace(pieces.begin(), std::move(head));
    return std::move(pieces);
  };
  if (const auto found = far_clients_.find(to); found != far_clients_.end()) {
    const FarClient& client = found->second;
    Envelope envelope = envelope_for(client.name, client.way.relays);
    envelope.connection = client.connection;
    return post(client.way.first, channel, envelope, whole());
  }
  table_.on_sent(to, channel, head.size() + size_of(pieces));
  if (const Reachability::Way* way = table_.detour_to(to))
    return post(way->first, channel, envelope_for(table_.address_of(to), way->relays), whole());
  if (direct_.send_pieces(to, channel, std::move(head), std::move(pieces))) return true;
  if (direct_.refuses(to)) table_.on_refused(to);
  return false;
}

void Overlay::check(Peer peer) {
  const Reachability::Way* way = table_.detour_to(peer);
  table_.on_sent(peer, Channel::control, 0);
  if (!probe(table_.address_of(peer), way == nullptr ? Path() : way->relays, Probe::ping))
    table_.on_refused(peer);
}

bool Overlay::probe(const std::string& address, const Path& relays, Probe probe) {
  if (std::ranges::count(relays, name_) > 0) return true;
  Envelope envelope = envelope_for(address, relays);
  envelope.probe = probe;
  const Peer first = peer(relays.empty() ? address : relays.front());
  return post(first, Channel::control, envelope, {}) || !direct_.refuses(first);
}

Overlay::Arrivals& Overlay::poll(Peer peer) {
  Arrivals& arrivals = arrivals_[peer];
  const bool heard = direct_.heard_from(peer), whole = std::exchange(arrivals.whole_frame, false);
  arrivals.count += heard ? 1 : 0;
  arrivals.part_of_frame |= heard && !whole;
  if (heard && !whole) arrivals.part_came_at = clock_.now();
  return arrivals;
}

bool Overlay::is_receiving(Peer from) {
  const std::optional<Instant> came_at = poll(first_stop(from)).part_came_at;
  return came_at && clock_.now() - *came_at < pause_in_frame_max;
}

bool Overlay::is_arriving(Peer peer) { return std::exchange(poll(peer).part_of_frame, false); }

bool Overlay::heard_from(Peer from) {
  const std::uint64_t count = poll(first_stop(from)).count;
  return std::exchange(arrivals_[from].told, count) != count;
}

void Overlay::receive(Peer from, Channel channel, ByteView frame, bool read_only) {
  if (const auto arrivals = arrivals_.find(from); arrivals != arrivals_.end()) {
    arrivals->second.whole_frame = true;
    arrivals->second.part_of_frame = false;
    arrivals->second.part_came_at.reset();
  }
  std::optional<Envelope> taken = take_envelope(frame);
  if (!taken) {
    table_.on_heard(from, true);
    return deliver(from, channel, frame, read_only);
  }
  Envelope& envelope = *taken;
  const Path& path = envelope.path;
  if (path.empty()) return open(from, channel, std::move(envelope), {});
  if (path.size() < 3 || path.size() > relays_max + 2 || envelope.at == 0 || envelope.at >= path.size() ||
      path[envelope.at] != name_)
    return;
  if ((read_only || is_client(path[envelope.at - 1])) && !admit_from_client(from, envelope, read_only))
    return;
  if (envelope.at + 1U == path.size()) return open(from, channel, std::move(envelope), frame);
  forward(channel, std::move(envelope), frame);
}

// A client may not pose as a node, gain rights on the way, or have a node dial outside the cluster.
bool Overlay::admit_from_client(Peer from, Envelope& envelope, bool read_only) const {
  envelope.connection = from;
  envelope.read_only = read_only;
  const auto is_node = [&](const std::string& stop) { return std::ranges::count(table_.nodes(), stop) > 0; };
  return envelope.at == 1 && is_client(envelope.path.front()) &&
         std::all_of(envelope.path.begin() + 1, envelope.path.end(), is_node);
}

void Overlay::forward(Channel channel, Envelope envelope, ByteView frame) {
  Path& path = envelope.path;
  const std::string& next = path[++envelope.at];
  if (is_client(next)) return void(post(envelope.connection, channel, envelope, {keep(frame)}));
  Peer to = peer(next);
  const bool seeks = envelope.probe && envelope.probe != Probe::ping && envelope.at + 1U == path.size();
  if (seeks) {
    if (!table_.reaches(to)) return;
    if (const Reachability::Way* way = table_.detour_to(to)) {
      if (std::ranges::find_first_of(path, way->relays) != path.end()) return;
      path.insert(path.end() - 1, way->relays.begin(), way->relays.end());
      envelope.probe = Probe::seek_widely;
      to = way->first;
    } else if (!table_.is_linked(to) && (envelope.probe == Probe::seek || !table_.may_dial(next) ||
                                         (table_.is_absent(next) && !is_client(path.front())))) {
      return;
    }
  }
  post(to, channel, envelope, {keep(frame)});
}

void Overlay::open(Peer from, Channel channel, Envelope envelope, ByteView frame) {
  Path& path = envelope.path;
  std::ranges::reverse(path);
  const bool relayed = !path.empty();
  Reachability::Way back{relayed ? Path(path.begin() + 1, path.end() - 1) : Path(), from};
  const Peer sender = !relayed                 ? from
                      : is_client(path.back()) ? far_client({path.back(), back, envelope.connection})
                                               : peer(path.back());
  if (envelope.is_answer) {
    if (table_.on_answer(sender, std::move(back))) report_broken(sender);
  } else if (const std::optional<Probe> probe = std::exchange(envelope.probe, std::nullopt)) {
    envelope.is_answer = true;
    envelope.at = 1;
    post(from, Channel::control, envelope, {});
    if (probe != Probe::ping)
      table_.on_sought(sender);
    else if (relayed && table_.adopt(sender, std::move(back)))
      report_broken(sender);
  } else if (relayed) {
    table_.on_heard(sender, false);
    deliver(sender, channel, frame, envelope.read_only);
  }
}

Peer Overlay::far_client(FarClient client) {
  const auto known =
      std::ranges::find(far_clients_, client.name, [](auto& each) { return each.second.name; });
  const Peer peer = known == far_clients_.end() ? ++last_far_client_ : known->first;
  far_clients_[peer] = std::move(client);
  if (far_clients_.size() > far_clients_max) far_clients_.erase(far_clients_.begin());
  return peer;
}

void Overlay::deliver(Peer from, Channel channel, ByteView frame, bool read_only) {
  if (Receiver* receiver = receivers_[std::size_t(channel)])
    read_only ? receiver->on_readers_frame(from, frame) : receiver->on_frame(from, frame);
}

// Every channel hears of a break, and one is enough.
void Overlay::Inlet::on_broken(Peer peer) {
  if (channel != Channel::control) return;
  if (const auto arrivals = owner->arrivals_.find(peer); arrivals != owner->arrivals_.end())
    arrivals->second.part_came_at.reset();
  for (const Peer loser : owner->table_.on_broken(peer)) owner->report_broken(loser);
}

void Overlay::report_broken(Peer peer) {
  for (auto* receiver = receivers_.begin(); receiver != receivers_.end(); ++receiver) {
    const bool told = std::find(receivers_.begin(), receiver, *receiver) != receiver;
    if (*receiver && !told) (*receiver)->on_broken(peer);
  }
}

}  // namespace tidewright::platform
