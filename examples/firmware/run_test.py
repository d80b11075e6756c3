"""One test. Usage: run_test.py TEST FIRMWARE STEPS"""

import os
import subprocess
import sys
from urllib.request import Request, urlopen

import squall

NOT_THE_TESTS_FAULT = 75


def main(test: str, firmware: str, steps: int) -> int:
    first = int(squall.load_checkpoint() or 0)
    print(f"starting at step {first}", flush=True)

    key = {"Licence-Key": os.environ["LICENCE_KEY"]}
    try:
        urlopen(Request(f"{os.environ['LAB']}/licence", headers=key)).close()
    except OSError as refusal:
        print(f"no licence: {refusal}")
        return NOT_THE_TESTS_FAULT

    simulator = f"{os.environ['SQUALL_SETUP_DIR']}/simulator.sh"
    for step in range(first, steps):
        if exit_code := subprocess.call([simulator, test, firmware, str(step)]):
            return exit_code
        squall.save_checkpoint(str(step + 1).encode())
    return 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], sys.argv[2], int(sys.argv[3])))
