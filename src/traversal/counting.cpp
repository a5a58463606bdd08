#include "traversal/counting.hpp"

#include "ledger/correcting.hpp"

namespace tidewright::traversal {

using job::ParticleHeader;
using job::ParticleView;

// Copies that stop at different steps of a long window share their visits as far as they can: each goes to
// the roundest step, in binary, that is not beyond its own.
Counting::Kind Counting::kind_of(ParticleView particle, std::uint32_t window) const {
  constexpr Step steps_few = 32;
  if (!ledger::is_correcting(particle)) return {.sign = ledger::sign_of(particle)};
  Step until = ledger::last_step_of(particle, leg_begin_);
  if (until >= kit_.windows.end(window)) {
    until = ~Step{0};
  } else if (until > particle.step() + steps_few) {
    until &= ~(std::bit_floor(until ^ particle.step()) - 1);
  }
  return {true, ledger::sign_of(particle), until};
}

Result<> Counting::run(std::span<const physics::Visit> planned, const Advance& advance) {
  const std::size_t size = kit_.particle_bytes;
  std::uint8_t flags = 0;
  for (const physics::Visit& visit : planned) {
    for (ByteView rest = visit.particles; !rest.empty(); rest = rest.subspan(size))
      flags |= ParticleView(rest.data()).flags();
  }
  if ((flags & (ParticleHeader::recount | ParticleHeader::audit)) == 0) return run_kind({}, planned, advance);

  std::map<Kind, std::vector<Bytes>> sorted;  // by visit
  for (std::size_t i = 0; i < planned.size(); ++i) {
    for (ByteView rest = planned[i].particles; !rest.empty(); rest = rest.subspan(size)) {
      const Kind kind = kind_of(ParticleView(rest.data()), planned[i].window);
      append(sorted.try_emplace(kind, planned.size()).first->second[i], rest.first(size));
    }
  }
  std::vector some(planned.begin(), planned.end());
  for (const auto& [kind, particles] : sorted) {
    for (std::size_t i = 0; i < some.size(); ++i) {
      some[i].particles = particles[i];
      some[i].until =
          kind.is_correcting ? std::min(kind.until, kit_.windows.end(some[i].window)) : kind.until;
    }
    TW_TRY(run_kind(kind, some, advance));
  }
  return {};
}

Result<> Counting::run_kind(Kind kind, std::span<const physics::Visit> visits, const Advance& advance) {
  kind_ = kind;
  for (const physics::Visit& visit : visits) add_ends(visit.particles, -kind.sign);
  return advance(visits);
}

void Counting::add_ends(ByteView particles, int sign) {
  if (sign == 0) return;
  const std::size_t size = kit_.particle_bytes, before = counted_.ends.size();
  counted_.ends.resize(before + particles.size() / size);
  const std::byte* next = particles.data();
  for (ledger::End& end : std::span(counted_.ends).subspan(before)) {
    const ParticleView particle(std::exchange(next, next + size));
    end = {static_cast<ledger::ParticleId>(particle.trajectory() - first_of_member_), particle.step(), sign};
  }
}

// A sum's digits are whole numbers, so a term that is taken away leaves no trace but its place, which the
// same term has where it is counted.
void Counting::add(std::span<const sums::Entry> entries) {
  if (kind_.sign == 0) return;
  counted_.entries.insert(counted_.entries.end(), entries.begin(), entries.end());
  if (kind_.sign > 0) return;
  for (sums::Entry& entry : std::span(counted_.entries).last(entries.size()))
    for (std::int64_t& digit : entry.sum.digits)
      digit = static_cast<std::int64_t>(-static_cast<std::uint64_t>(digit));
}

ByteView Counting::depart(ByteView particles) {
  add_ends(particles, kind_.sign);
  if (!kind_.is_correcting) return particles;
  going_on_.clear();
  for (const std::size_t size = kit_.particle_bytes; !particles.empty();
       particles = particles.subspan(size)) {
    const ParticleView particle(particles.data());
    if (particle.step() < ledger::last_step_of(particle, leg_begin_))
      append(going_on_, particles.first(size));
  }
  return going_on_;
}

}  // namespace tidewright::traversal
