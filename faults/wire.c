/* Carries packets between network namespaces, with the delay, loss and bandwidth of each link.
 *
 *   wire TABLE TUN_DESCRIPTOR...
 *
 * Host N has the Nth descriptor, and an address that ends in N + 1. TABLE is a file of HOSTS by
 * HOSTS links, which may be changed at any time. It stands in for netem, which some kernels lack.
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { HOSTS = 32, LONGEST_QUEUE_MS = 100, PACKETS_IN_TURN = 64, LAST_OF_DESTINATION = 19 };

struct link { float delay_ms, loss, bytes_per_ms; };
struct packet { struct packet *next; double due_ms; int size; char bytes[]; };
struct line { struct packet *first, *last; double busy_until_ms; };

static struct link (*links)[HOSTS];
static struct line lines[HOSTS][HOSTS];
static struct pollfd tuns[HOSTS];
static int hosts;

static double now_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

static void carry(int from, const unsigned char *bytes, int size) {
  int to = bytes[LAST_OF_DESTINATION] - 1;
  if (bytes[0] >> 4 != 4 || to < 0 || to >= hosts || drand48() < links[from][to].loss) return;
  struct link link = links[from][to];
  struct line *line = &lines[from][to];
  double sent_ms = now_ms();
  if (link.bytes_per_ms > 0) {
    if (line->busy_until_ms > sent_ms + LONGEST_QUEUE_MS) return;
    if (line->busy_until_ms > sent_ms) sent_ms = line->busy_until_ms;
    line->busy_until_ms = sent_ms += size / link.bytes_per_ms;
  }
  struct packet *packet = malloc(sizeof *packet + size);
  *packet = (struct packet){NULL, sent_ms + link.delay_ms, size};
  memcpy(packet->bytes, bytes, size);
  *(line->first ? &line->last->next : &line->first) = packet;
  line->last = packet;
}

/* Returns how long it is until the next packet is due. */
static double deliver(void) {
  double now = now_ms(), wait_ms = LONGEST_QUEUE_MS;
  for (int from = 0; from < hosts; from++) {
    for (int to = 0; to < hosts; to++) {
      struct packet *packet;
      while ((packet = lines[from][to].first) && packet->due_ms <= now) {
        (void)!write(tuns[to].fd, packet->bytes, packet->size);
        lines[from][to].first = packet->next;
        free(packet);
      }
      if (packet && packet->due_ms - now < wait_ms) wait_ms = packet->due_ms - now;
    }
  }
  return wait_ms;
}

int main(int count, char **words) {
  static unsigned char bytes[1 << 16];
  links = mmap(NULL, HOSTS * sizeof *links, PROT_READ, MAP_SHARED, open(words[1], O_RDONLY), 0);
  for (; hosts < count - 2; hosts++) {
    tuns[hosts] = (struct pollfd){atoi(words[hosts + 2]), POLLIN};
    fcntl(tuns[hosts].fd, F_SETFL, O_NONBLOCK);
  }
  for (;;) {
    ppoll(tuns, hosts, &(struct timespec){0, deliver() * 1e6}, NULL);
    for (int from = 0; from < hosts; from++) {
      for (int turn = 0, size; tuns[from].revents && turn < PACKETS_IN_TURN; turn++) {
        if ((size = read(tuns[from].fd, bytes, sizeof bytes)) <= 0) break;
        carry(from, bytes, size);
      }
    }
  }
}
