// flip PID TEXT: inverts one bit of the byte after each TEXT in that process, as bad RAM would.
#include <fcntl.h>
#include <unistd.h>
#include <cstdio>
#include <fstream>
#include <string>
int main(int, char** argv) {
  const std::string process = std::string("/proc/") + argv[1], text = argv[2];
  const int memory = open((process + "/mem").c_str(), O_RDWR);
  if (memory < 0) return perror("open"), 1;
  std::ifstream maps(process + "/maps");
  int flipped = 0;
  for (std::string line, bytes; getline(maps, line);) {
    unsigned long from = 0, to = 0;
    char mode[8];
    if (sscanf(line.c_str(), "%lx-%lx %7s", &from, &to, mode) != 3 || mode[1] != 'w') continue;
    for (to = std::min(to, from + (1UL << 30)); from < to; from += 1 << 20) {
      bytes.resize((1 << 20) + text.size());
      bytes.resize(
          std::max<long>(pread(memory, bytes.data(), std::min(bytes.size(), to - from), from), 0));
      for (auto at = bytes.find(text); at < (1 << 20) && at + text.size() < bytes.size();
           at = bytes.find(text, at + 1)) {
        const char changed = bytes[at + text.size()] ^ 1;
        flipped += pwrite(memory, &changed, 1, from + at + text.size()) == 1;
      }
    }
  }
  printf("flipped %d\n", flipped);
  return flipped == 0;
}
