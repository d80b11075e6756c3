"""Python clients that each submit a job now and then, and print when and how long that took."""

import random
import threading
import time

import squall

CLIENTS = 100
MEAN_GAP_S = 2


def submit_for_ever() -> None:
    job = squall.JobSpec(["true"], queue="python", require={"no": "machine"})
    with squall.Client() as client:
        while True:
            time.sleep(random.expovariate(1 / MEAN_GAP_S))
            began = time.time()
            try:
                client.submit_all([job])
                print(f"{began} {time.time() - began}\n", end="", flush=True)
            except squall.SquallError:
                print(f"{began} inf\n", end="", flush=True)


if __name__ == "__main__":
    for _ in range(CLIENTS):
        threading.Thread(target=submit_for_ever).start()
