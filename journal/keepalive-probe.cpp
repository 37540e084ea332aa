// Opens idle connections over loopback, and prints how long the kernel then stops this thread to
// probe them. Run it in a network namespace of its own, on one core.
//
//   keepalive-probe CONNECTIONS SPREAD_S
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <sstream>
#include <string>
#include <utility>

namespace {

long probes_sent() {
  std::ifstream file("/proc/net/netstat");
  std::string names, values, name, value;
  std::getline(std::getline(file, names), values);
  for (std::istringstream n(names), v(values); n >> name && v >> value;)
    if (name == "TCPKeepAlive") return std::stol(value);
  return 0;
}

double cpu_ms() {
  timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

}  // namespace

int main(int /*argc*/, char** argv) {
  sockaddr_in address{AF_INET, htons(24000), {htonl(INADDR_LOOPBACK)}};
  const auto* any = reinterpret_cast<sockaddr*>(&address);
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, any, sizeof address) != 0 || listen(listener, 16) != 0) return 1;
  for (int i = 0; i < std::atoi(argv[1]); ++i) {
    if (connect(socket(AF_INET, SOCK_STREAM, 0), any, sizeof address) != 0) return 1;
    const int accepted = accept(listener, nullptr, nullptr);
    const int on = 1, idle = 30 - accepted % (std::atoi(argv[2]) + 1);
    setsockopt(accepted, SOL_SOCKET, SO_KEEPALIVE, &on, sizeof on);
    setsockopt(accepted, IPPROTO_TCP, TCP_KEEPIDLE, &idle, sizeof idle);
  }
  const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(70);
  long seen = probes_sent();
  for (double earlier = cpu_ms(), before = earlier; std::chrono::steady_clock::now() < end;) {
    const long sent = probes_sent();
    const double now = cpu_ms();
    // The stop was in this look, or at the end of the last.
    if (sent != seen) std::printf("%ld probes in %.2f ms\n", sent - seen, now - earlier);
    seen = sent;
    earlier = std::exchange(before, now);
  }
}
