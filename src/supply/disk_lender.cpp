#include "supply/disk_lender.hpp"

namespace tidewright::supply {
namespace {

constexpr std::size_t reads_max = 128, reading_bytes_max = 16 * MiB;

class NoStore final : public platform::Broker {
 public:
  Result<bool> supply(std::uint64_t, std::span<std::byte>) override {
    return unavailable("it is not cached");
  }
  void note(const platform::Toll&) override {}
};

}  // namespace

void DiskLender::on_ask(platform::Peer from, const RangeAsk& ask, RangeAsk::Range range,
                        const std::shared_ptr<Shelf>& shelf) {
  if (reads_ >= reads_max || reading_bytes_ >= reading_bytes_max)
    return askers_.answer(from, range.ticket, {});
  ++reads_;
  reading_bytes_ += range.bytes;
  const auto pieces = std::make_shared<std::vector<SharedView>>();
  auto read = [pieces, range, shelf, object = ask.object] {
    const auto bytes = std::make_shared_for_overwrite<std::byte[]>(range.bytes);
    const std::span to(bytes.get(), range.bytes);
    NoStore no_store;
    if (shelf->objects.read_through_cache(object, range.offset, to, shelf->pass))
      pieces->emplace_back(bytes, to);
  };
  background_.run(std::move(read), [this, from, range, pieces, alive = std::weak_ptr(alive_)] {
    if (alive.expired()) return;
    --reads_;
    reading_bytes_ -= range.bytes;
    askers_.answer(from, range.ticket, std::move(*pieces));
  });
}

}  // namespace tidewright::supply
