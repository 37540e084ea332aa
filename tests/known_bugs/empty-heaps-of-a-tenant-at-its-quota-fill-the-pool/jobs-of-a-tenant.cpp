// jobs-of-a-tenant COUNT: each job opens a heap under a name of its own, and closes it.
#include <farheap/farheap.hpp>
#include <iostream>
int main(int, char** argv) try {
  for (int job = 0; job < std::atoi(argv[1]); ++job)
    farheap::Heap::open("job-" + std::to_string(job)).close();
} catch (const farheap::Error& error) {
  std::cout << error.what() << std::endl;
}
