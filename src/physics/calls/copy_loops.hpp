// What a runner copies in every step, in vectors (base/vectors.hpp).

template <class T>
void copy_lanes(const Lanes<T>& from, Lanes<T>& to) {
#pragma GCC unroll 32
  for (std::size_t lane = 0; lane < batch_size_max; lane += sizeof(Words) / sizeof(T))
    write(&to[lane], read<Words>(&from[lane]));
}

void copy_positions(const Vecs& from, Vecs& to) {
  for (int a = 0; a < 3; ++a) copy_lanes(from[a], to[a]);
}

void copy_identities(const Bunch& bunch, Progress& progress) {
  copy_lanes(bunch.id, progress.id);
  copy_lanes(bunch.step, progress.step);
}
