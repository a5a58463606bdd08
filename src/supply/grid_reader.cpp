#include "supply/grid_reader.hpp"

namespace tidewright::supply {
namespace {

constexpr std::chrono::milliseconds retry_time{250};
constexpr int quiet_failures_max = 3;  // so that a store's hiccup does not pause the job
constexpr std::chrono::seconds tick{1};
constexpr int silent_ticks_max = 8;

}  // namespace

GridReader::GridReader(platform::Platform platform, dataset::KnownGrids& known, std::shared_ptr<Shelf> shelf,
                       std::function<void()> on_read)
    : platform_(platform), known_(known), shelf_(std::move(shelf)), on_read_(std::move(on_read)) {
  begin();
}

void GridReader::begin() {
  shelf_->grid_tables = known_.lend_to(shelf_->field());
  if (is_done()) return trouble_.reset();
  const auto tables = std::make_shared<Result<dataset::GridTables>>();
  watcher_->set(tick);
  platform_.background.run(
      [shelf = shelf_, headway = headway_, tables] { *tables = shelf->read_grid_tables(*headway); },
      [this, tables, still = std::weak_ptr(alive_)] {
        if (still.expired()) return;
        watcher_->cancel();
        if (*tables) {
          known_.add(shelf_->field(), **tables);
          begin();
          return on_read_();
        }
        const bool may_pass = tables->error().kind == Error::Kind::unavailable;
        if (!may_pass || ++failures_ > quiet_failures_max) trouble_ = tables->error();
        if (may_pass) retry_->set(retry_time * std::min(failures_, 8));
      });
}

void GridReader::watch() {
  watcher_->set(tick);
  const bool has_moved = headway_->pulse.exchange(0) > 0;
  if (has_moved && silent_ticks_ >= silent_ticks_max) trouble_.reset();
  silent_ticks_ = has_moved ? 0 : silent_ticks_ + (headway_->calls > 0 ? 1 : 0);
  if (silent_ticks_ >= silent_ticks_max && !trouble_)
    trouble_ = unavailable("the mesh (" + shelf_->field().mesh->origin +
                           ") cannot be read: its filesystem or store does not answer")
                   .value();
}

}  // namespace tidewright::supply
