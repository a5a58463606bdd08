#include "supply/assembler.hpp"

namespace tidewright::supply {
namespace {

constexpr std::size_t task_bytes_wanted = 2 * MiB;  // about a millisecond
constexpr platform::Duration shortage_lasts = std::chrono::seconds(2);

}  // namespace

Assembler::Assembler(platform::Platform platform, unsigned threads, Listener& listener)
    : clock_(platform.clock),
      listener_(listener),
      copier_(platform.background, threads),
      alarm_(platform.clock.alarm([this] { work(); })) {}

std::vector<field::Part> Assembler::begin(const std::shared_ptr<Assembly>& assembly) {
  const BrickRun& run = assembly->run;
  std::vector<field::Part> parts = run.parts();
  assembly->parts_missing = parts.size();
  if (!may_keep() || !field::can_weave(run.shelf()->bricks, run.first().brick, parts)) return parts;
  assembly->kept = std::make_shared<KeptParts>(run.first().brick, parts.size(), frame_bytes_);
  keeping_.push_back(assembly);
  if (keeping_.size() + unwoven_.size() <= listed_max_) return parts;
  std::erase_if(keeping_, [](const auto& one) { return one.expired(); });
  std::erase_if(unwoven_, [](const Unwoven& one) {
    const auto slot = one.slot.lock();
    return !slot || slot->is_finished;
  });
  listed_max_ = 2 * (keeping_.size() + unwoven_.size());
  return parts;
}

void Assembler::take(const std::shared_ptr<Assembly>& assembly, const field::Part& part, PartSource source) {
  // Frames stand in for the bricks that have yet to take their room.
  if (assembly->kept && std::holds_alternative<SharedView>(source) &&
      *frame_bytes_ + part.bytes() > assembly->run.shelf()->cache->untouched_bytes())
    paste_all(assembly);
  if (assembly->kept) {
    assembly->kept->add(part, std::move(source));
    return listener_.on_placed(*assembly);
  }
  pastes_.push_back({assembly, part, std::move(source)});
  wake();
}

void Assembler::finish(Assembly& assembly) {
  const BrickRun& run = assembly.run;
  const std::shared_ptr<KeptParts> kept = std::exchange(assembly.kept, nullptr);
  field::BrickIndex brick = run.first().brick;
  for (const auto& pin : run.pins()) {
    pin->slot->parts = kept;
    pin->slot->fetched = true;
    if (kept) unwoven_.push_back({run.shelf(), pin->slot, brick++});
  }
}

void Assembler::make_room() {
  short_of_room_until_ = clock_.now() + shortage_lasts;
  if (!keeping_.empty() || !unwoven_.empty()) wake();
}

void Assembler::paste_all(const std::shared_ptr<Assembly>& assembly) {
  for (auto& [part, source] : std::exchange(assembly->kept, nullptr)->release()) {
    ++assembly->parts_missing;
    pastes_.push_back({assembly, part, std::move(source)});
  }
}

void Assembler::wake() {
  if (!std::exchange(awake_, true)) alarm_->set({});
}

void Assembler::work() {
  awake_ = false;
  if (!may_keep()) {
    for (const std::weak_ptr<Assembly>& one : std::exchange(keeping_, {}))
      if (const auto assembly = one.lock(); assembly && assembly->kept) paste_all(assembly);
    std::ranges::move(std::exchange(unwoven_, {}), std::back_inserter(weaves_));
  }
  if (!pastes_.empty() && copier_.has_room()) begin_pasting();
  if (!weaves_.empty() && copier_.has_room()) begin_weaving();
  if ((!pastes_.empty() || !weaves_.empty()) && copier_.has_room()) wake();
}

void Assembler::begin_pasting() {
  const auto pastes = std::make_shared<std::vector<Paste>>();
  std::size_t bytes = 0;
  for (; !pastes_.empty() && bytes < task_bytes_wanted; pastes_.pop_front())
    bytes += pastes->emplace_back(std::move(pastes_.front())).part.bytes();
  const auto paste = [pastes] {
    for (auto& [assembly, part, source] : *pastes) assembly->run.fill(part, std::exchange(source, {}));
  };
  copier_.run(bytes, paste, [this, pastes] {
    for (const Paste& done : std::exchange(*pastes, {})) listener_.on_placed(*done.assembly);
    listener_.on_slabs_released();
    wake();
  });
}

void Assembler::begin_weaving() {
  std::vector<std::tuple<std::shared_ptr<Shelf>, std::shared_ptr<Slot>, field::BrickIndex>> bricks;
  std::size_t bytes = 0;
  for (; !weaves_.empty() && bytes < task_bytes_wanted; weaves_.pop_front()) {
    const Unwoven& next = weaves_.front();
    const auto shelf = next.shelf.lock();
    const auto slot = next.slot.lock();
    if (!shelf || !slot || slot->is_finished) continue;
    bricks.emplace_back(shelf, slot, next.brick);
    bytes += shelf->brick_bytes();
  }
  auto weave = [all = std::move(bricks)] {
    for (const auto& [shelf, slot, brick] : all) shelf->finish({.brick = brick}, *slot);
  };
  copier_.run(bytes, std::move(weave), [this] {
    listener_.on_slabs_released();
    wake();
  });
}

}  // namespace tidewright::supply
