// The lanes' clocks, in vectors (base/vectors.hpp).

// Moves every lane's clock on a step. Returns the lanes that have stopped, or reached their `until`.
LaneMask tick(detail::Bunch& bunch, const Lanes<Step>& until, double start, double dt) {
  LaneMask early = 0;
  LongWords any_stopped{};
#pragma GCC unroll 16
  for (std::size_t lane = 0; lane < batch_size_max; lane += floats) {
    const Words steps = read<Words>(&bunch.step[lane]) + 1;
    write(&bunch.step[lane], steps);
    early |= LaneMask{differing(steps, read<Words>(&until[lane]))} << lane;
#pragma GCC unroll 2
    for (std::size_t half = lane; half < lane + floats; half += doubles) {
      write(&bunch.time[half], start + widened(read<HalfInts>(&bunch.step[half])) * dt);
      any_stopped |= read<LongWords>(&bunch.stopped[half]);
    }
  }
  LaneMask due = ~early;
  if (lanes_of(Longs(any_stopped != 0)) != 0) [[unlikely]] {
    for (std::size_t lane = 0; lane < batch_size_max; lane += doubles)
      due |= LaneMask{lanes_of(Longs(read<LongWords>(&bunch.stopped[lane]) != 0))} << lane;
  }
  return due & field::first_lanes(bunch.size);
}
