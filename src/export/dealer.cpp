#include "export/dealer.hpp"

#include <fmt/format.h>

#include <random>

#include "base/wire.hpp"
#include "client/connection.hpp"

namespace tidewright::exports {
namespace {

using namespace std::chrono_literals;
using platform::Duration;
using platform::Instant;

constexpr std::size_t writers_max = 256;  // enough to fill a shared file system, and few enough to poll
constexpr std::uint64_t parts_per_writer = 4, part_bands_max = 64;
constexpr int failures_max = 3;
constexpr Duration poll_interval_min = 5ms, poll_interval_each = 200us;
constexpr Duration silence_max = 60s, overdue_min = 3s, errand_time_guessed = 6s;

class Dealer final : private platform::Network::Receiver {
 public:
  Dealer(const Scribes& scribes, Deal work)
      : scribes_(scribes),
        work_(std::move(work)),
        undealt_(std::move(work_.parts)),
        last_complaint_(fmt::format("no node answers, so none can {}", work_.task)) {
    const std::size_t writers = writers_among(scribes);
    for (std::size_t i = 0; i < writers; ++i) {
      const std::string& address = scribes.addresses[i * scribes.addresses.size() / writers];
      writers_.push_back({address, scribes.network.peer(address), scribes.clock.now()});
    }
    scribes.network.listen(platform::Channel::exports, *this);
  }

  ~Dealer() override { scribes_.network.stop_listening(platform::Channel::exports); }

  Result<Tally> run() {
    while (!undealt_.empty() || !last_dealt_.empty()) {
      if (std::ranges::none_of(writers_, [&](const Writer& writer) { return is_hopeful(writer); })) {
        return unavailable(last_complaint_);
      }
      if (work_.check) TW_TRY(work_.check());
      for (Writer& writer : writers_) {
        if (!writer.part && writer.failures < failures_max) deal_to(writer);
        if (writer.part) ask(writer);
      }
      scribes_.run_for(std::max<Duration>(poll_interval_min, poll_interval_each * writers_.size()));
      if (final_error_) return tl::unexpected(*final_error_);
    }
    return tally_;
  }

 private:
  struct Writer {
    std::string address;
    platform::Peer peer = 0;
    Instant heard;
    int failures = 0;
    std::optional<BandRange> part;
    std::uint64_t ticket = 0;
    Instant dealt;
  };

  bool is_hopeful(const Writer& writer) const {
    return writer.failures < failures_max &&
           (!writer.part || scribes_.clock.now() - writer.heard < silence_max);
  }

  // Errands differ in size, and one that is done twice takes bandwidth from the others. So it is left to a
  // node that still answers for longer.
  bool is_overdue(BandRange part, Instant dealt) const {
    const Instant now = scribes_.clock.now();
    if (!work_.is_of_errands) return now - dealt > overdue_min + 2 * quickest_;
    return now - dealt > overdue_min + 2 * slowest_.value_or(errand_time_guessed) ||
           std::ranges::none_of(writers_, [&](const Writer& writer) {
             return writer.part == part && now - writer.heard <= overdue_min;
           });
  }

  void deal_to(Writer& writer) {
    const Instant now = scribes_.clock.now();
    if (!undealt_.empty()) {
      writer.part = undealt_.front();
      undealt_.pop_front();
    } else {
      const auto overdue = std::ranges::find_if(
          last_dealt_, [&](const auto& entry) { return is_overdue(entry.first, entry.second); });
      if (overdue == last_dealt_.end()) return;
      writer.part = overdue->first;
    }
    last_dealt_[*writer.part] = writer.dealt = writer.heard = now;
    writer.ticket = tickets_();
  }

  void ask(const Writer& writer) {
    if (scribes_.network.queued_bytes(writer.peer) > 0) return;
    work_.message.ticket = writer.ticket;
    work_.message.bands = *writer.part;
    work_.complete(work_.message);
    scribes_.network.send(writer.peer, platform::Channel::exports, wire::encode(work_.message));
  }

  void on_frame(platform::Peer from, ByteView frame) override {
    const std::optional<Outcome> outcome = wire::decode<Outcome>(frame);
    const auto writer = std::ranges::find(writers_, from, &Writer::peer);
    if (!outcome || writer == writers_.end() || !writer->part || writer->ticket != outcome->ticket) return;
    writer->heard = scribes_.clock.now();
    if (std::holds_alternative<Outcome::NotYet>(outcome->result)) return;

    const BandRange part = *std::exchange(writer->part, std::nullopt);
    const bool wanted = last_dealt_.erase(part) > 0 || std::erase(undealt_, part) > 0;
    if (const auto* error = std::get_if<Error>(&outcome->result)) {
      ++writer->failures;
      last_complaint_ =
          fmt::format("no node can {}; from {}: {}", work_.task, writer->address, error->message);
      if (wanted && error->kind == Error::Kind::bad_input && work_.is_of_errands) final_error_ = *error;
      // If no node has finished anything during so long a failure, the others are not each given as long.
      const bool is_stalled = writer->heard - std::max(writer->dealt, finished_at_) >= silence_max;
      if (wanted && is_stalled && work_.is_of_errands && !final_error_)
        final_error_ = unavailable(last_complaint_).value();
      if (wanted) undealt_.push_back(part);
    } else if (wanted) {
      tally_ += std::get<Tally>(outcome->result);
      finished_at_ = writer->heard;
      const Duration took = writer->heard - writer->dealt;
      quickest_ = quickest_ == 0s ? took : std::min(quickest_, took);
      slowest_ = std::max(slowest_.value_or(took), took);
    }
  }
  void on_broken(platform::Peer) override {}

  const Scribes& scribes_;
  Deal work_;
  std::vector<Writer> writers_;
  std::deque<BandRange> undealt_;
  std::map<BandRange, Instant> last_dealt_;     // the parts that are out
  Instant finished_at_ = scribes_.clock.now();  // the latest part
  Duration quickest_ = 0s;
  std::optional<Duration> slowest_;
  Tally tally_;
  std::string last_complaint_;
  std::optional<Error> final_error_;
  std::mt19937_64 tickets_{std::random_device()()};
};

}  // namespace

Scribes Scribes::of(client::Connection& connection, const membership::View& view, JobId job) {
  Scribes scribes{
      .job = job,
      .clock = connection.clock(),
      .network = connection.network(),
      .run_for = [&connection](Duration time) { connection.run_until([] { return false; }, time); }};
  for (const membership::Member& member : view.members)
    if (member.standing != membership::Standing::absent) scribes.addresses.push_back(member.address);
  return scribes;
}

std::size_t writers_among(const Scribes& scribes) { return std::min(scribes.addresses.size(), writers_max); }

Result<Tally> deal(const Scribes& scribes, Deal work) { return Dealer(scribes, std::move(work)).run(); }

Result<Tally> deal_bands(const Scribes& scribes, const Layout& layout, const job::Selection* selection,
                         const std::filesystem::path& store) {
  Deal work{.message = {.job = scribes.job, .range = layout.range, .store = store}};
  const bool is_long_list =
      selection != nullptr && selection->trajectories.ranges().size() > layout.band_rows;
  const std::uint64_t size = std::clamp<std::uint64_t>(
      layout.bands() / std::max<std::uint64_t>(1, writers_among(scribes) * parts_per_writer), 1,
      is_long_list ? 1 : part_bands_max);
  for (std::uint64_t first = 0; first < layout.bands(); first += size)
    work.parts.push_back({first, std::min(first + size, layout.bands())});
  work.complete = [&](Part& part) {
    if (selection == nullptr) return;
    part.selection = {selection->trajectories.at_places(layout.range_of(part.bands.first, part.bands.end)),
                      selection->periods, selection->columns};
  };
  return deal(scribes, std::move(work));
}

}  // namespace tidewright::exports
