// The asker's half of the supply: splits a run of bricks into parts, asks each part's reader, and goes on
// until it has them all. If a reader fails a request, its parts go to their second reader, and then are read
// here. That is held against nobody: the next request goes to the first reader again.
//
// A request that is late and holds up particles is hedged: its second readers are asked too, with the same
// tickets, and the first answer to each ticket counts. Only the first reader can refuse the request.
#pragma once

#include "base/latencies.hpp"
#include "supply/assembler.hpp"
#include "supply/former_readers.hpp"
#include "supply/range_relay.hpp"
#include "supply/readers.hpp"
#include "supply/slab_server.hpp"

namespace tidewright::supply {

class Fetcher final : private SlabServer::Asker,
                      private Assembler::Listener,
                      private platform::Network::Receiver {
 public:
  Fetcher(platform::Platform platform, const Settings& settings);
  ~Fetcher() override;

  void set_view(std::shared_ptr<const membership::View> view, NodeId self);
  void set_slab_bytes(std::size_t bytes);
  void open(const std::shared_ptr<Shelf>& shelf);
  void close(JobId job);
  bool shares_wind(JobId job) const { return jobs_.at(job).shares_wind; }
  void set_sector(JobId job, job::Sector sector);
  void set_spans(JobId job, Spans spans, std::span<const NodeId> passed_over);
  void set_oldest(JobId job, std::uint32_t member, std::optional<std::uint32_t> snapshot);

  // Fills the pin's slot, which is not yet being fetched, and keeps the pin until then. `urgency` is as in
  // Ask.
  void fetch(field::BrickKey key, std::shared_ptr<const Pin> pin, std::uint8_t urgency);
  // The brick is being fetched. The waiter is woken when it is here or given up, or when the job is in
  // trouble.
  void await(JobId job, field::BrickKey key, std::shared_ptr<Waiter> waiter);
  std::optional<Error> trouble(JobId job) const;

 private:
  struct Wanted {
    field::BrickKey key;
    std::shared_ptr<const Pin> pin;
    std::uint8_t urgency;
  };
  struct Fetch : Assembly {
    std::uint8_t urgency;
    std::vector<std::shared_ptr<Waiter>> waiters;
    int ticks = 0;
    std::optional<Error> error;  // the last that any of its parts met
    bool is_given_up = false;    // it still ends only once no part is on its way into the bricks
  };
  struct Need {
    std::shared_ptr<Fetch> fetch;  // null once it is met
    field::Part part;
    std::uint8_t attempt = 0;        // at the first reader, the second, or here
    std::uint8_t repeats = 0;        // within that attempt
    NodeId lost_reader = no_node;    // the last that went while it was being asked for this
    std::uint8_t formers_asked = 0;  // before the first attempt
  };
  struct Request {
    JobId job;
    NodeId reader;
    bool is_to_former;
    std::vector<Need> needs;
    platform::Instant sent_at;
    std::size_t unmet = needs.size();
    int ticks = 0;
    bool is_hedged = false, has_broken = false;
  };
  struct Job {
    std::shared_ptr<Shelf> shelf;
    Readers readers{*shelf->job, shelf->sector};
    FormerReaders formers{*shelf->job, shelf->sector};
    std::vector<Wanted> wanted;                                  // in this turn
    std::map<field::BrickKey, std::shared_ptr<Fetch>> fetches;   // by their first bricks
    std::map<std::uint32_t, std::uint32_t> oldest;               // by member
    std::map<std::uint32_t, std::set<platform::Peer>> watchers;  // likewise
    std::map<std::uint32_t, std::set<platform::Peer>> asked;     // likewise
    std::optional<Error> trouble;
    bool has_got_part = false;  // since the last tick, of a brick that had met an error
    std::size_t retries_left = 0;
    Spans spans;
    std::vector<NodeId> passed_over;  // by the latest cut, in order
    bool shares_wind = false;         // with another job that is open
    std::optional<platform::Instant> held_at;
    Latencies answers;
    std::uint64_t hedges = 0, hedged_bytes = 0;  // the bytes of the slabs that second readers were asked for
  };
  // Needs that agree in these go in one request.
  struct Batch {
    std::uint8_t urgency;
    JobId job;
    std::uint32_t member, snapshot;
    NodeId reader;
    bool is_to_former;
    auto operator<=>(const Batch&) const = default;
  };
  using Batches = std::map<Batch, std::vector<Need>>;
  using Requests = std::map<Ticket, Request>;

  void on_frame(platform::Peer from, ByteView frame) override;
  void on_broken(platform::Peer peer) override;
  void on_slab(Ticket ticket, field::SharedSlab slab) override;
  void on_refusal(const Refusal& refusal) override { take_refusal(SlabServer::here, refusal); }
  void on_short_of_room() override { assembler_.make_room(); }
  void on_placed(Assembly& assembly) override;
  void on_slabs_released() override { server_.wake(); }

  platform::Peer peer_of(NodeId node) const { return platform_.network.peer(view_->members[node].address); }
  void find_sharers();
  Job* job_of(const Fetch& fetch);
  static const Spans& spans_of(const Job& job);
  void note_readers();
  bool is_punctual(const Job& job, NodeId node) const;
  NodeId former_reader_of(Job& job, const Need& need, NodeId reader);
  NodeId reader_of(const Job& job, const Need& need) const;
  void on_watch(platform::Peer from, const Watch& watch);
  void begin_fetches(Job& job);
  void queue(Need need);
  void wake();
  void work();
  void send_gathered();
  void send_all(Batches batches);
  void send(const Batch& batch, std::vector<Need> needs);
  bool send_ask(NodeId reader, Ticket first, std::span<const Need> needs, bool reads_nothing);
  void hedge_late_requests();
  void hedge(Job& job, Ticket first, Request& request);
  void take_refusal(platform::Peer from, const Refusal& refusal);
  std::optional<Need> take(Ticket ticket, std::optional<std::size_t> bytes);
  void take_delivery(const Delivery& delivery, ByteView floats);
  std::vector<Need> withdraw(Ticket request);
  void repeat(Ticket request);
  void move_on(Ticket request, const std::optional<Error>& error = {});
  void note_loss(Ticket ticket);
  std::vector<Ticket> requests_where(const std::function<bool(const Request&)>& condition) const;
  void on_tick();
  void probe_readers();
  void review(Job& job);

  platform::Platform platform_;
  Assembler assembler_;
  SlabServer server_;
  RangeRelay relay_;
  std::shared_ptr<const membership::View> view_ = std::make_shared<membership::View>();
  NodeId self_ = no_node;
  std::set<NodeId> too_slow_;   // to be asked even for what they have, until they are present again
  std::size_t slab_bytes_ = 0;  // the relay's are among them
  std::map<JobId, Job> jobs_;
  Batches unsent_, gathered_;  // until the end of this turn, and for longer
  std::vector<Need> resting_;  // every attempt has failed, and they begin again at the next tick
  Requests requests_;
  const bool may_hedge_;  // a second reader would go to the store for what the first has on its disk
  Ticket next_ticket_;
  std::unique_ptr<platform::Alarm> alarm_, ticker_, gatherer_, hedger_;
  bool awake_ = false;
};

}  // namespace tidewright::supply
