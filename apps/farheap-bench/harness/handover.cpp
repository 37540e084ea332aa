#include "harness/handover.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/system_error.hpp"

namespace farheap::bench {
namespace {

template <class Byte, class Move>
void move_whole(const FileDescriptor& file, std::span<Byte> state, Move move) {
  for (std::size_t done = 0; done < state.size();) {
    const ssize_t moved =
        move(file.get(), &state[done], state.size() - done, static_cast<off_t>(done));
    if (moved <= 0) throw_errno("cannot hand over the checker's state");
    done += moved;
  }
}

}  // namespace

Handover::Handover(std::uint64_t bytes) : file_(::memfd_create("handover", MFD_CLOEXEC)) {
  if (!file_ || (bytes > 0 && ::fallocate(file_.get(), 0, 0, static_cast<off_t>(bytes)) != 0)) {
    throw_errno("cannot make room for the checker's state");
  }
}

void Handover::write(std::span<const std::byte> state) const { move_whole(file_, state, ::pwrite); }

void Handover::read(std::span<std::byte> state) const { move_whole(file_, state, ::pread); }

}  // namespace farheap::bench
