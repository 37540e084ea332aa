// Times random reads of 4 KiB with direct I/O, at a fixed rate, beside other I/O that keeps a fixed
// number of requests under way.
//
//   drive-probe FILE READS_PER_S,BULK_KIB,BULK_DEPTH,r|w ...
#include <fcntl.h>
#include <liburing.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <random>
#include <vector>

namespace {

constexpr std::uint64_t kFileBytes = 1 << 30;
constexpr std::uint64_t kBulk = 0;

std::uint64_t now_ns() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

}  // namespace

int main(int argc, char** argv) {
  const int file = open(argv[1], O_RDWR | O_CREAT | O_DIRECT | O_NOATIME, 0600);
  char* buffer = static_cast<char*>(std::aligned_alloc(4096, 2 << 20));
  std::mt19937_64 random(1);
  std::generate_n(buffer, 2 << 20, std::ref(random));
  if (lseek(file, 0, SEEK_END) != kFileBytes) {
    for (std::uint64_t at = 0; at < kFileBytes; at += 1 << 20)
      if (pwrite(file, buffer, 1 << 20, at) < 0) return 1;
    fsync(file);
  }
  io_uring ring;
  io_uring_queue_init(1024, &ring, 0);
  for (int arg = 2; arg < argc; ++arg) {
    double rate;
    unsigned kib, depth;
    char kind;
    std::sscanf(argv[arg], "%lf,%u,%u,%c", &rate, &kib, &depth, &kind);
    std::exponential_distribution<double> gap(rate / 1e9);
    std::vector<double> times;
    unsigned reads = 0, bulks = 0;
    std::uint64_t bulk_bytes = 0;
    const std::uint64_t end = now_ns() + 1'000'000'000;
    for (std::uint64_t next = now_ns(), now; (now = now_ns()) < end || reads + bulks != 0;) {
      if (now < end && now >= next && reads < 256) {
        io_uring_sqe* entry = io_uring_get_sqe(&ring);
        io_uring_prep_read(entry, file, buffer + (1 << 20), 4096, random() % kFileBytes & ~4095);
        entry->user_data = next;
        next += gap(random);
        ++reads;
      } else if (now < end && bulks < depth) {
        io_uring_sqe* entry = io_uring_get_sqe(&ring);
        const std::uint64_t at = random() % (kFileBytes - (1 << 20)) & ~4095;
        kind == 'w' ? io_uring_prep_write(entry, file, buffer, kib << 10, at)
                    : io_uring_prep_read(entry, file, buffer, kib << 10, at);
        entry->user_data = kBulk;
        ++bulks;
      }
      if (io_uring_sq_ready(&ring) != 0) io_uring_submit(&ring);
      for (io_uring_cqe* ended; io_uring_peek_cqe(&ring, &ended) == 0;
           io_uring_cqe_seen(&ring, ended)) {
        if (ended->user_data == kBulk) {
          --bulks;
          bulk_bytes += ended->res;
        } else {
          --reads;
          times.push_back((now_ns() - ended->user_data) / 1e3);
        }
      }
    }
    std::ranges::sort(times);
    const auto at = [&](double share) { return times[share * times.size()]; };
    std::printf("%-16s p50 %6.0f  p90 %6.0f  p99 %6.0f us, beside %5.0f MB/s\n", argv[arg], at(0.5),
                at(0.9), at(0.99), bulk_bytes / 1e6);
  }
}
