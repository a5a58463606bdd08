// The network as protocols and clients see it, and the one way round a cut link. While a peer answers only
// through other nodes, its frames go that way, on every channel, and arrive as if they had come directly.
//
// A relayed frame or a probe keeps to its channel, inside an envelope. No protocol's frame may begin with
// eight bytes of 0xff, which mark one.
#pragma once

#include <array>
#include <map>

#include "platform/reachability.hpp"

namespace tidewright::platform {

class Overlay final : public Network, private Reachability::Owner {
 public:
  // It takes over all the channels of `direct`. A client has no address, and is known by `random` instead.
  Overlay(Clock& clock, Network& direct, std::string address, std::uint64_t random);

  // For those who look at the wire: the frame inside an envelope, which is empty for a probe.
  static ByteView contents_of(ByteView frame);

  Reachability& reachability() { return table_; }
  bool reaches(Peer peer) const { return table_.reaches(peer); }
  // Pings it, and so learns whether it answers.
  void check(Peer peer);
  // Whether a frame is part of the way in, on the way from this peer, and still moving. Ask several times a
  // second.
  bool is_receiving(Peer from);

  // Taking a way round counts as a break, since what was on the old way is lost.
  void listen(Channel channel, Receiver& receiver) override;
  Peer peer(std::string_view address) override;
  bool send(Peer to, Channel channel, Bytes frame) override {
    return send_pieces(to, channel, std::move(frame), {});
  }
  bool send_pieces(Peer to, Channel channel, Bytes head, std::vector<SharedView> pieces) override;
  SharedView keep(ByteView part) const override { return direct_.keep(part); }
  bool refuses(Peer peer) const override { return direct_.refuses(peer); }
  Duration round_trip(Peer peer) override { return direct_.round_trip(first_stop(peer)); }
  bool is_leaving(Peer to) override { return direct_.is_leaving(first_stop(to)); }
  std::size_t queued_bytes(Peer to) const override { return direct_.queued_bytes(first_stop(to)); }
  std::size_t queued_on(Peer to, Channel channel) const override {
    return direct_.queued_on(first_stop(to), channel);
  }
  bool heard_from(Peer from) override;
  Duration slowest_frame() override { return direct_.slowest_frame(); }
  std::uint64_t frames_sent() const override { return direct_.frames_sent(); }
  std::uint64_t bytes_sent() const override { return direct_.bytes_sent(); }

 private:
  using Probe = Reachability::Probe;
  struct Envelope;
  struct Inlet final : Receiver {
    void on_frame(Peer from, ByteView frame) override { owner->receive(from, channel, frame, false); }
    void on_readers_frame(Peer from, ByteView frame) override { owner->receive(from, channel, frame, true); }
    void on_broken(Peer peer) override;
    Overlay* owner = nullptr;
    Channel channel{};
  };
  // A client whose frames come through other nodes. It is answered by the way of its last.
  struct FarClient {
    std::string name;
    Reachability::Way way;
    Peer connection = 0;  // at the last relay
  };
  // The network tells only once that bytes have come, and several may ask.
  struct Arrivals {
    std::uint64_t count = 0;
    std::uint64_t told = 0;  // of the count of this peer's first stop
    bool whole_frame = false, part_of_frame = false;
    std::optional<Instant> part_came_at;  // of a frame that is not yet whole
  };

  bool probe(const std::string& address, const Path& relays, Probe probe) override;
  bool is_arriving(Peer peer) override;
  Arrivals& poll(Peer peer);
  Peer first_stop(Peer to) const;
  // Takes it off the front, if there is one.
  static std::optional<Envelope> take_envelope(ByteView& frame);
  Envelope envelope_for(const std::string& addressee, const Path& relays) const;
  bool post(Peer to, Channel channel, const Envelope& envelope, std::vector<SharedView> frame);

  void receive(Peer from, Channel channel, ByteView frame, bool read_only);
  bool admit_from_client(Peer from, Envelope& envelope, bool read_only) const;
  void forward(Channel channel, Envelope envelope, ByteView frame);
  void open(Peer from, Channel channel, Envelope envelope, ByteView frame);
  Peer far_client(FarClient client);
  void deliver(Peer from, Channel channel, ByteView frame, bool read_only);
  void report_broken(Peer peer);

  Clock& clock_;
  Network& direct_;
  const std::string name_;
  Reachability table_;
  std::array<Inlet, channel_count> inlets_;
  std::array<Receiver*, channel_count> receivers_{};
  std::unordered_map<Peer, Arrivals> arrivals_;
  std::map<Peer, FarClient> far_clients_;
  Peer last_far_client_ = Peer{1} << 63;
};

}  // namespace tidewright::platform
